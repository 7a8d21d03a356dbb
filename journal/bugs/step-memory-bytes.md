# `step_memory_bytes` failed steps that were within it, or that another builder could run

Found by a tester of the scheduling core.

**How it showed.** A step above 7/8 of that limit failed when it was ended for a neighbour's sake. And a step started on a builder whose limit was below its declared memory.

**Cause.** A builder told the leader only its total. It decided by itself, from a sampled peak, whether more memory could help.

**Fix.** A builder states its bound for one step, which placement, preemption and lending heed. The rule of 7/8 is gone: the leader fails a step only after a run for which all of that bound was set aside, and no neighbour can end such a run.

**Tests.** `TestANeighbourFailsNoStepThatIsBelowItsOwnLimit`, `TestAStepDoesNotStartWhereItsDeclaredMemoryIsForbidden`, `TestAStepStartsOnlyWithinABuildersBoundForOneStep` and `TestAStepThatMeetsOneBuildersBoundMovesToAnother`.

**Cost.** A step that passes the bound usually runs once more before it fails. One that declares more than every builder's bound fails with `no_builder`, even if it would use less. Builders of 0.8 state no bound, and behave as before.
