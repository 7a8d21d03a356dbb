# Images that kept a build from ending

**How it showed.** A service wrote its log under `/usr/local` every 3 s, and a build of one step of 6 s started again for ever. And during an upgrade, a step of 4 cpus failed with `no_builder` while the only large builder idled on the new image.

**The cause.** Restarts had no bound, and went only to the image that most slots have.

**The fix.** A build starts again 32 times at most for one platform, and then fails with `limit_exceeded`, naming the last change. The same bound holds for one step on one builder, since an image may change and come back the same.
A step that has been too wide for its pool for 5 s moves its build to the image of a builder that is large enough. The fact names that image, which store version 5 covers.

**Tests.** `TestABuildEndsIfItsImageKeepsChanging`, `TestAWideStepMovesItsBuildToTheImageOfALargeBuilder` and `TestAChangeOfTheSystemStopsOnlyWhatStillRuns`.

**What failed.** With a bound of 20, that build had not ended after 150 s, since each run went on to its end and was then discarded. A builder now stops such a run when the change is seen.

**Cost.** A step that is being sealed at that moment runs again, though its result was sound. The count is the leader's, so a failover begins it anew.

## The time between starts had no bound

**How it showed.** Under load, the build above had not ended after 150 s, with 9 to 30 starts made. And an upgrade of over 60 s on all builders failed builds with `no_builder`.

**Found by.** A rerun of the known cases under load, and a tester of upgrades.

**Cause.** A reading of the system counts only if nothing changed during it. A builder without [watches for its files](unwatched-system-files.md) lets the newest change age for 2 s, and then took 1.1 to 1.6 s to read.
That is more than the 3 s between changes, so only 2 of 20 readings settled. Each of the 32 starts could wait for up to 60 s, and a wait beyond that was taken for the lack of a builder.

**Wrong guess.** That each start had become a little slower. Most changes led to no start at all, and a quicker reading would only have moved the problem to a quicker log.

**Fix.** Waiting for a builder that is reading does not count towards `no_builder`. It is added up over a build's starts, and over one step's discarded runs, and put down to the file that had changed last.
One file may cost 60 s, and all together 30 minutes. Time alone cannot tell a log from an upgrade, but an upgrade changes one file after another. The builder now names the file after a spoiled reading too.

**Tests.** `TestAFileThatKeepsChangingDelaysABuildForAMinuteButAnUpgradeMayTakeLonger`, `TestStepsWaitForAnImageThatDoesNotSettleButNotForEver` and `TestABuildOutlastsAnUpgradeOfSeveralMinutes`.
With a load over 200 on 32 cores, the build above ended after 86 s, the cluster's start included. An upgrade of 80 s failed no build.

**Cost.** A service that keeps making new files there now holds a build for up to 30 minutes, where `no_builder` could end it after one. `quarry why` names the file meanwhile.
A single reading of over 60 s still fails a build, if it follows another reading within a minute. A failover begins the sums anew.

## That bound failed builds that would have ended

**How it showed.** One system file changed in bursts of 4 s, 7 s apart, for 110 s. A chain of 12 steps of a second failed with `limit_exceeded`. The fifth version had built it.

**Found by.** A tester of builders.

**Cause.** The file's 60 s were added up over the whole build, though steps succeeded between the bursts.

**Fix.** A step that succeeds clears its builds' sums by file. The bounds of 32 starts and 30 minutes stay. A longer bound would have held the build under the log for longer too; there no step ever succeeds.

**Test.** `TestAFileThatChangesInBurstsFailsNoBuildWhoseStepsEndBetweenThem`. In one run each, with a load over 200 on 32 cores, the chain succeeded after 119 s, and the build under the log ended after 83 s, the cluster's start included.

**Cost.** Under a log, a build of short steps can take its 32 starts before it fails.

## And builds of long steps

**How it showed.** A file changed once a minute under a longer step, and each reading took 14 s. In the dispatcher's test, the fifth change failed the build, though 32 starts are allowed.

**Found by.** A reading of the fix above.

**Cause.** No step succeeded between the changes, so the waits were still added up.

**Fix.** A run that lasted for 20 s before it was discarded clears the sums by file too. A log leaves no such calm.

**Test.** `TestAFileThatChangesNowAndThenLeavesALongStepAllItsStarts`.

**Cost.** Under a file that never stops changing, such a build takes all its 32 starts to fail. Not measured.

**Limit.** A step that is longer than the time between changes cannot succeed while they go on, since its result must come from one image. And a file that leaves no 20 s of calm, and lets no step succeed, still fails a build after 60 s of waiting.

## A file that is rewritten with the same bytes

A tester rewrote one every 4 s, and a chain of 60 steps of a second had not ended after 213 s. That is slow, and not endless. The image comes back the same, so the build keeps its results and never starts again.
Each step either succeeds, or meets its own bound of 32 discarded runs on a builder or 60 s of waiting. `TestABuildEndsIfItsImageKeepsChanging` covers the first bound, and the test of a file that is touched covers the second.
In two runs on a busy machine, the chain failed with `limit_exceeded` after 109 s and 74 s.
