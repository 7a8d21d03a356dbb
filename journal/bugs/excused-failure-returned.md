# A failure that was excused failed its build after a failover

**How it showed.** A build with `--events` reran a step whose output had been collected. The rerun failed, the same bytes had come back meanwhile, and the build went on. After a failover it ended with `step_failed` for that step.
With no fault, its events said that the step had failed, in a build that succeeded.

**Found by.** A tester of the core.

**Cause.** The owner made an event of every failure, before the evaluator had judged it. The leader records a failure before a client hears of it, so that no later evaluation takes the step for a hit.

**Fix.** The failure of a rerun for lost bytes is no event, just as the cell keeps it out of the ledger. If it stands, the client has it from the build's result.

**Test.** `TestAFailureThatABuildMayExcuseIsNoEvent`.

**Cost.** A build that keeps going tells of such a failure only at its end.

**Marked.** While the build runs, `logs` still gives the log of the excused run, with no note. `timeline` calls the step failed, also after the build has succeeded. `TestAFailureThatABuildHasExcusedIsNotShown` shows the first. It asks `why` too, which was suspected, but did not speak of a failure.
