# Tests behind a link out of the project vanished

Fixed.

**Found by.** A tester of daily work, with `cases -> ../cases` and a test for each file there.

**Cause.** The link led nowhere in the step, and a glob takes that for no files. The suite passed.

**Fix.** A generator, custom edge or test that uses such a link fails, and names it. Refusing every such link would refuse projects with a stray `result` or `bazel-out`.
So the link's time of access tells whether it was followed or read. `quarry meson` and `quarry --watch-links` prepare that before the project is configured.
Where that time does not move, the link is refused.

I first only set the link's times. They never moved, since an overlay keeps that property of an input that FUSE serves. The link is now made anew.

**Cost.** One more walk over the inputs in the generator. A command that only copies such a link is refused too.
Compiles, and generators with neither command, were [covered later](translation-unwatched-links.md).

**Test.** `TestTranslationRefusesUsedLinksOutOfTheProject`.
