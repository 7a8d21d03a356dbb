# Images that kept a build from ending

**How it showed.** A service wrote its log under `/usr/local` every 3 s, and a build of one step of 6 s started again for ever. And during an upgrade, a step of 4 cpus failed with `no_builder` while the only large builder idled on the new image.

**The cause.** Restarts had no bound, and went only to the image that most slots have.

**The fix.** A build starts again 32 times at most for one platform, and then fails with `limit_exceeded`, naming the last change. The same bound holds for one step on one builder, since an image may change and come back the same.
A step that has been too wide for its pool for 5 s moves its build to the image of a builder that is large enough. The fact names that image, which store version 5 covers.

**Tests.** `TestABuildEndsIfItsImageKeepsChanging`, `TestAWideStepMovesItsBuildToTheImageOfALargeBuilder` and `TestAChangeOfTheSystemStopsOnlyWhatStillRuns`.

**What failed.** With a bound of 20, that build had not ended after 150 s, since each run went on to its end and was then discarded. A builder now stops such a run when the change is seen.

**Cost.** A step that is being sealed at that moment runs again, though its result was sound. The count is the leader's, so a failover begins it anew.

**On a busy machine.** Since [every system file is watched](unwatched-system-files.md), each new start takes longer there. The build above ends after 104 s on a quiet machine, as it did before. With a load over 100 on 32 cores, it had not ended after 150 s in two runs, with 30 and 17 starts made.
The slower scan is the likely cause, and was not proved. A bound on the time spent in new starts is still to be tried.
