# A large build kept others from being evaluated, and steps from being stopped

**Found by.** A tester of the scheduling core.

**How it showed.** After a restart beside large builds, a small one got no evaluator. After a failover, no adopted step could be stopped, and a large successor kept a superseded build's steps running.

**Cause.** Each waited for builds to come to rest. One whose wants do not all fit does that only as steps end.

**Fix.** A build that waits for room no longer counts as starting. After 10 s of such waiting, it counts as having stated its wants. `TestBuildsThatWaitForRoomKeepNoOtherFromAnEvaluator` and `TestASuccessorThatLacksRoomDoesNotKeepASupersededStepRunning` show it.

**What would not do.** Counting it at once: any large build waits a moment for the leader to take its wants, and a failover would stop its steps.

**What failed.** At first, adopted steps that such a build had yet to ask for were then stopped. A tester of this fix lost 8 of 16 running steps to an orderly restart. They now go on: `TestAnAdoptedStepGoesOnWhileABuildHasNoRoomToAskForIt`.

**Cost.** An adopted step that nobody has asked for [goes by the build that its lease names](adopted-steps-without-an-owner.md).
