# The guard against crashes could end a sound build

**How it showed.** Three builds each crash one scheduler once, and are cancelled before they do so again. A fourth, sound build is at work in all three deaths. It failed with `limit_exceeded`.
Three panics of the store on two bad disks had the same effect.

**Found by.** A review of [the guard](poison-builds.md), by reading. It was not seen with real processes.

**Cause.** The leader knew only which builds were at work, and ignored those that were in a single death, since a busy cluster always has some.

**The fix.** Only a death with no other build at work counts towards a verdict. One such death must follow the start of the build's own turn, of which the leader tells every scheduler, and one must be another scheduler's.
So that such deaths can happen on a busy cluster, all other builds wait while the leading suspect has its turn. A panic in the store is not recorded: ending a build would not mend it.

**Tests.** `TestABuildThatWasOnlyBesideThreeOthersCrashesGoesOn`, `TestNewBuildsWaitWhileTheOneSuspectHasItsTurn` and `TestTheBlackBoxHearsThatAnAccusedBuildIsAtWork`.
The model of a black box in `TestOnlyTheBuildsUnderWhichSchedulersKeepDyingAreEnded` now notes turns too. Its bounds on deaths are as they were.
One run by script had three schedulers under `RLIMIT_DATA` of 700 MiB, a build of 300,000 steps, and a new small build each second. The large one failed after 5 deaths and 28 s, and all 32 others succeeded.

**Cost.** After three deaths with one build in common, no other build is evaluated for 15 s, or for 85 s if the suspect does not come to rest. Further deaths lengthen both. Running steps go on. Orders have one more field.

**What no guard can tell.** Two schedulers that crash for another reason, each while the same build is its only one, and one of them in that build's turn, look just like that build's doing.
