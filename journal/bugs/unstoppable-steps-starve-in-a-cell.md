# A cell's steps that had been stopped twice starved behind another cell's

**Found by.** A tester of the fix that [keeps such steps to half of the slots](unstoppable-steps-keep-the-farm.md), which caused it. No release had it.

**How it showed.** With two cells and a backlog of batch builds, the first build still waited after 200 s, and 33 later ones had ended.

**Cause.** All that waited in a cell with a lower number counted as taken, whatever its age. The wrong guess was that the number would only break ties.

**Fix.** Such steps take tickets, which give them one order in the farm. See [the options and the cost](../order-of-unstoppable-steps.md).

**Test.** `TestUnstoppableStepsOfAllCellsStartInTurn`.
