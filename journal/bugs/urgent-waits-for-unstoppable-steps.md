# An urgent build waited behind batch steps that had been stopped twice

**Found by.** A tester of the fix that [keeps such steps to half of the slots](unstoppable-steps-keep-the-farm.md), which caused it. No release had it.

**How it showed.** An urgent build needed the eight steps of a batch build, of which seven had been stopped twice. Three waited beside idle slots, which a later batch build then got.

**Cause.** Admission knew no priorities, and batch steps that only stood in line kept their part of the allowance.

**Fix.** The order goes by priority, and a step in line gives way. A step whose priority has risen may take all slots but one. See [the options and the cost](../order-of-unstoppable-steps.md).

**Test.** `TestUnstoppableStepsThatAHigherPriorityWantsTakeAllSlotsButOne` and `TestUnstoppableStepsInLineGiveWayToAHigherPriority`.
