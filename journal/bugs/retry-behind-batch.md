# A next attempt waited behind batch steps

**Found** by the simulator, in one of 667 storms: `go test ./test/sim -run RoamingCell/overflow -from 7400561 -seeds 1`.

An urgent step had failed on two of three builders, so its next attempt waited for the third. Both slots of that one held batch steps that had been stopped twice, and so could not be stopped again. The step would have waited 50 minutes, beside batch steps that it could have stopped.

Two rules conflict here. A next attempt goes to a builder on which the step has not failed, and batch steps hold up no higher priority.

**Fixed.** After 10 s, a builder on which batch steps that cannot be stopped leave no room no longer counts as one that can run the step. The step then tries the other cells, and at last a builder on which it has failed.

We did not bound the wait behind other steps. A broken builder always has a free slot, so in a busy farm it would then use up every attempt. That can now happen only if batch steps that cannot be stopped block all sound builders.

The first fix took every batch step for one that cannot be stopped, since the others would have given way. A second reader showed that they do not while a normal step is also in the way of a wide one.

`TestABrokenBuilderGetsNotAllAttemptsWhileABatchStepHoldsTheSoundOne` is marked for what the bound costs.
