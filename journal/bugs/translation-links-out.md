# Tests behind a link out of the project vanished

Fixed.

**Found by.** A tester of daily work, with `cases -> ../cases` and a test for each file there.

**Cause.** The link led nowhere in the step, and a glob takes that for no files. The suite passed.

**Fix.** A generator, custom edge or test that uses such a link fails, and names it. Refusing every such link would refuse projects with a stray `result` or `bazel-out`.
So the link's time of access tells whether it was followed or read. `quarry meson` and `quarry --watch-links` prepare that before the project is configured.
A generator with neither cannot tell, and its suite is refused if there is such a link. Where that time does not move, the link is refused.

I first only set the link's times. They never moved, since an overlay keeps that property of an input that FUSE serves. The link is now made anew.

**Cost.** One more walk over the inputs in the generator. The tests are listed again after a file is added. A command that only copies such a link is refused too.
A compile is not watched, so the generator follows the directories that it searches. [Two gaps are open](translation-unwatched-links.md).

**Test.** `TestTranslationRefusesUsedLinksOutOfTheProject`.
