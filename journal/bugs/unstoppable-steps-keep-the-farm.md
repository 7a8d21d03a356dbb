# Hung steps that had been stopped twice kept every slot

**Found by.** It was a stated limit, until a reviewer of the claims that no fix is possible showed that one is.

**How it showed.** Two hung steps held two slots. Four urgent builds of another user each got a slot by a stop, and the fifth got none until a timeout.

**Cause.** A step is stopped at most twice, and its third run could take any slot. Only `batch` steps were kept to half, and only for 10 s after a higher step.

**Fix.** A step that has had its stops stands in line only once it is admitted. One user's admitted steps take half of the farm's slots at most, by slots or by memory, and less if other users have such steps. Its home cell counts it, wherever it runs. A failover counts the running ones before it admits any.

| option | verdict |
| --- | --- |
| A third stop | It breaks the promise of two, and a long step might never end. |
| Half of the slots, for all users together | One user's hung steps would hold back another's sound ones for good. |
| One such step for each user | It is the only exact rule. But 500 sound steps would then run one at a time on an idle farm. |
| Half of each cell | A cell with one slot gets none, or every cell gets one and the farm is full. |
| Pass over the build whose next step is one | The rest of that build would wait too, beside idle slots. |
| **Half of what others leave, and always one** | Cells tell each other what they have admitted and what waits, and the lower number went first. That starved steps, so they now have [one order](../order-of-unstoppable-steps.md). |

These were weighed by reasoning, and only the last was built.

**Tests.** `TestHungStepsKeepNobodyOutOnceTheyHaveHadTheirStops`, with and without failovers, and the others of `unstoppable_test.go`.
Two older tests demanded the bug. `TestAStepIsStoppedForFairSharesOnlyTwice` expected the fifth build to get no slot, and now lists every run. `TestStepsThatCannotBeStoppedAgainLeaveHalfOfABusyPool` expected such steps on all slots after a lull, and now expects half, with other steps on the rest.

**Cost.** Steps that were stopped twice run on half of the slots, even if the others are idle. With several cells, each waits 2 to 3 s before its third run. Cells that cannot reach each other, and cells of 0.10, do not count each other's. [Some steps can still be kept out](unstoppable-beside-wide-steps.md).
