# Twice their capacity slows the schedulers down

**Found by** a tester of the system's limits.

**How it shows.** They refuse too late, hold thousands of builds, and carry half of their usual steps. Accepted builds stay unfinished for minutes beside idle slots.

**Cause, as read.** Nothing between the leader, the evaluators, the cells and the builders has a bound, so admission hears of trouble last. A step also costs more the more builds wait for it.

**Fix.** Large builds wait in [one line](../the-line.md) before they cost anything. The leader [admits by that line](../admission.md), and [an overload moves no work](../moving-builds.md#one-budget).

**Cost.** More builds are refused, and sooner. Accepted ones still [wait too long](overload-waits-too-long.md).

**Tests.** `TestAnOverloadIsRefusedAndCostsNoSpeed` in the simulator, and `TestAnOverloadIsCarriedAtFullSpeedWithAShortLine`. `starved_builder_overload_collapses.py` still checks this, and is marked only for the waits.
