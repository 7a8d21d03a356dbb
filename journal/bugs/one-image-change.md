# One change of an image counted as 32

**How it showed.** A builder's system changed once under many short steps. In 1 of 48 builds, a step failed with `limit_exceeded`, and the message said that the image keeps changing.

**Found by.** A tester of changing images, and the project's own tests.

**Cause.** The builder handed steps back before it told the leader of the change, so each came straight back and used up its new starts. A [watch on each system file](unwatched-system-files.md) had widened that gap.

**The fix.** The builder brings its state up to date before it reports such a step, and the leader takes a message's state before its reports.

**Tests.** `TestTheLeaderHearsOfAChangedImageWithTheStepThatMetIt` fails without the fix. `TestUpgradingTheBuildersRestartsABuildOnTheNewImage` showed it, though only now and then. None of the tester's next 29 builds failed, which alone is too few to prove the fix.

**Cost.** None known.
