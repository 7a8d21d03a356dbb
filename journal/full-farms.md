# Full farms

## The problem

Day was offered to 380 real builders at twice what they can run. Three things went wrong, and no output was.

- A cell's loop took 290 µs a step, half of it in `borrowSpare`.
- Accepted builds added 61 s at the median, since nobody was refused in time.
- Slots were free and processors full, so a configure step of 2 s staged for 9 s. On one machine, small builds added 14.6 s at p99 beside a rebuild.

That farm was not run again with the changes below.

## Asking again

A build that had to wait for the ledger was passed over for one call only, and so was any that could not use another cell's offer. So each turn of the loop asked up to 256 builds, twice, and moved each through two heaps. Now such a build stays out of turn until the next tick, or until credit returns. The search for a build that fits an offer is long only once in a tick.

| `BenchmarkBesideOffers`: a turn while 500 builds are short of credit, and another cell offers slots | µs |
| --- | --- |
| before | 211 |
| after | 0.26 |

## Credit for results

Only builds with over 64 steps in line waited for the ledger, so many small ones had no bound. Now a result takes credit from its report until the cell has applied it. That needs no message, since the cell follows the ledger anyway. It bounds every queue on that way at once: the cell's two, its stream, the leader's and the ledger's.

| option | |
| --- | --- |
| Take the credit at the lease. | It would have to cover every slot, and so bound nothing that the slots do not. |
| One fixed credit for all builds. | A slow ledger would then hold seconds of a rebuild's results ahead of a small build's. |
| **A fixed credit for all, of which bulky builds get what the ledger applies in 0.2 s.** | Built. So the old rule lives on as a part of the new one. |

Two more queues of a cell were on the list. The facts that wait for its loop are now bounded by ending the epoch. Requests for loans got no bound of their own: each stands for one want of its home cell, and the memory for wants already allows for all of them in one cell.

## What admission is told

Admission went by the wait for a first slot. On a large farm every user holds one at once, whatever waits.

| signal | why, or why not |
| --- | --- |
| How long the line would take. | One cold build makes it long, and fair shares serve the others all the same. |
| The wait of the builds in flight. | A storm of one commit would shut out all others, though no refusal shortens it. |
| The wait for a processor on a builder. | Real compiles fill the processors by design. And the 61 s were spent waiting for inherited rebuilds, by the arithmetic of a farm at twice its capacity. |
| **The line beyond the largest build's part, while 16 users wait and the pool is full.** | Built. It grows only when rebuilds pile up. |

These were argued, and only the last was built. `TestAPoolIsBehindOnlyWhenManyUsersWaitForDifferentSteps` has the cases.

**It is not enough.** `stand-in-day --seed 3 --builders 60 --builds 400 --rate 5 --lag 20 --users 200 --time-scale 0.25` offers 1.8 times what those builders carry. One run on 8 cores passed its gates, and refused 262 submissions. Builds that needed no rebuild added 0.19 s at the median. But all builds added 40 s at the median and 86 s at p99, counting their waits to get in, which were 6 and 84 s.
Whenever the signal fell below 5 s, all who had been refused came in together: once the builds in flight went from 48 to 177 in 5 s. Their rebuilds show only after their configure steps. So they should be let in at a measured pace, which is not built. In that run the one cell took about 165 µs of CPU a step, at 33 wants a step.

## Processors for small builds

Niceness covers only a step's own process. In the workload below that was 7 of 23 ms a step: builders, cache nodes and schedulers took the rest.

`load hog --steps 4000 --builds 30 --slots 256 --builders 4 --time-scale 0.25`, on 8 cores of a virtual machine whose other 24 had other work. Each figure is one run, and each run passed its gates.

| seed 1 | small builds' added p50; p99, s | the rebuild, s |
| --- | --- | --- |
| no window | 2.09; 5.23 | 13.6 |
| a window of leases whose processes have not begun, which shrinks while they are slow to | 3.54; 9.09 | 14.4 |
| a window of steps leased in the last 0.4 s, which keeps the processors 85% busy | 0.64; 3.41 | 17.3 |
| the same, at 70% | 0.39; 1.88 | 20.3 |

**The wrong guess** was that the line stood before the start. With that window, staging was quick, and small steps lost their time after the builder had said that they had begun. The processors were as full as before, and only leaving some free helps.

We took 80%, and only while a build with few steps in line has had a lease in the last 3 s. So a lone build and a storm pay only for the window's opening, which takes under 2 s. A pool with at most two slots for each processor, which is the default, has no window.

| as built; seed 2, then seed 3 | small builds' added p50; p99, s | the rebuild, s | a cold build alone, s |
| --- | --- | --- | --- |
| no window | 3.94; 6.37, then 3.22; 6.42 | 15.3, then 12.2 | 21.5, then 16.7 |
| the window | 0.39; 2.60, then 0.37; 1.72 | 15.8, then 16.3 | 20.3, then 17.5 |

With seed 1 the slowest builds were among the first, and lost most in staging configure. That tail was not traced further.

**What is left.** The window goes by the processors that builders report. Twenty builders that each report all of one machine's get a least window that never binds, so this would have done nothing for the farm above. There only admission helps.
