# One order for steps that cannot be stopped again

**Problem.** [Keeping such steps to half of the slots](bugs/unstoppable-steps-keep-the-farm.md) put a second line in front of the real one, and gave it no order but "whatever fits". A tester of the fix starved [a cell's steps](bugs/unstoppable-steps-starve-in-a-cell.md) and [a wide step](bugs/wide-unstoppable-step-starves.md) there, and had [an urgent build wait](bugs/urgent-waits-for-unstoppable-steps.md), all without a fault.

**Outcome.** Every cell sorts the whole farm's such steps in the same way: those that are placed, then each user's oldest of a priority that has none placed, then by priority, then by ticket. A step stands in line while it fits together with all of its user's that come before it, but for those of a lower priority that do not fit. If it no longer does, it leaves the line.

| option | verdict |
| --- | --- |
| Undo the allowance | Two hung steps would again keep a farm of two slots from urgent builds. |
| No second line: check when a slot is handed out | It has the real line's order for free. But a step gets a slot in many ways, and cells of one slot must still agree. |
| Cells compare their waiters' ages | The clocks differ and the news is late, so two cells can each think that they are first. |
| **Tickets, as in Lamport's bakery** | A new step takes a number above all that its cell has heard of, and the cell's number breaks ties. |
| An allowance for each priority | Two halves are the whole farm. |
| All slots but one, or but a tenth, for every step | It holds least back. But on 16 slots, one hung build takes 15, a second user's takes the last, and a third user is out for good. With halves, 4 are left. |
| All slots but one while the farm has only one user | The second user comes when it is too late, and a failover forgets who has been there. |
| **Half, but all but one for a step whose priority has risen** | Such a step was stopped for being `batch`, which is no sign that it hangs. |

These were weighed by reasoning, and only the chosen ones were built.

**Cost.** Cells tell each other one row for each such step, not one for each user. Waiters beyond a pool's worth for each user are left out. While a wide step waits, its user's later such steps of that priority or a lower one wait too. Raised steps that do hang leave other users one slot. A step that was stopped twice at its present priority still waits beside idle slots, which fresh steps of a lower priority may take. A lower priority's one step must fit beside a higher one's. If it does not, as on fewer than four slots, it waits for as long as its user has such steps of the higher priority.
