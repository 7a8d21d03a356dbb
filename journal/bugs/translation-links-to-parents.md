# Two more ways to use a link out of the project went unseen

**Found by.** A tester of `quarry init`.

**How it showed.** Tests behind `top -> ..` vanished, and so did those that CTest discovered behind a link. The suite passed.

**Cause.** A link was [watched](translation-links-out.md) only if it led nowhere in the step, and not while the tests were listed.

**Fix.** A relative link that leaves `/build`, or leads from `/build/project` to `/build`, is watched too. So is the listing.

**Cost.** A project that uses `top -> ..` must link to what it needs there.

**Tests.** `TestTranslationWatchesMoreLinksOutOfTheProject`.
