# Neighbours got a step killed three times

**How it showed.** A daemon killed the largest process whenever a builder's steps together held too much memory. That was the same link step each time, and its build failed with `step_failed`. Alone, it succeeded.

**Found by.** A tester of builders' faults.

**Cause.** A step got a whole builder after two lost runs, but runs that a kill ended did not count towards that.

**Fix.** They do, so the last of its three tries has no neighbours.

**Test.** `TestAKilledStepHasABuilderToItselfForItsLastTry`. In the tester's scenario both users' builds now succeed.

**Cost.** The last try waits for a builder to empty, also if the step kills itself. That is unmeasured.

## A failure that waited for its neighbours

**Found by.** CI, where `TestAGreedyStepFailsAloneAndByName` hung. Load was the wrong guess: it hung in six runs of six.

A failure whose log says "No space left on device" or "cannot fork" earns the same three tries as a kill. So after the fix, a write to `/dev/full` waited for every other step of the builder to end, and kept its slots from others meanwhile.
A report now says when only the log tells of a shortage, and such tries do not count towards a whole builder. That is one more field in the protocol. `TestAStepWhoseLogTellsOfAShortageWaitsForNoNeighbour` shows it too.
