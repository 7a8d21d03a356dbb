# `step_memory_bytes` fails steps that are within it, or that another builder could run

**Open.** Found by a tester of the scheduling core.

**How it shows.** A step above 7/8 of that limit fails when it is ended for a neighbour's sake: `TestANeighbourFailsNoStepThatIsBelowItsOwnLimit`. And a step starts on a builder whose limit is below its declared memory: `TestAStepDoesNotStartWhereItsDeclaredMemoryIsForbidden`.

**Cause.** A run's exit does not say which limit ended it, and a builder tells the leader only its total.

**To try.** Have each say so. No fix was tried.
