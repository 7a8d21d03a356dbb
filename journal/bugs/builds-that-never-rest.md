# A large build kept others from being evaluated, and steps from being stopped

**Found by.** A tester of the scheduling core.

**How it showed.** After a restart beside large builds, a small one got no evaluator. After a failover, no adopted step could be stopped, and a large successor kept a superseded build's steps running.

**Cause.** Each waited for builds to come to rest. One whose wants do not all fit does that only as steps end.

**Fix.** A build that waits for room no longer counts as starting. After 10 s of such waiting, it counts as having stated its wants. `TestBuildsThatWaitForRoomKeepNoOtherFromAnEvaluator` and `TestASuccessorThatLacksRoomDoesNotKeepASupersededStepRunning` show it.

**What would not do.** Counting it at once: any large build waits a moment for the leader to take its wants, and a failover would stop its steps.

**Cost.** An adopted step that such a build has yet to ask for is stopped, and runs again.
