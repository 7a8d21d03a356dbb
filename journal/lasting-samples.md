# A generator's sample outlasts its cell

**Outcome.** A generator's sample is kept in the ledger's rows of the builders that ran it, so the next epoch has it at once. An old sample serves until one run has brought its successor.

## The problem

In [a Day on 1,000 builders](day-on-a-farm.md#the-run-at-4fb7dbb1), four cells were replaced at 113 s. Configure steps then started up to 9.7 s late, and made most of the p99. In the nine slowest builds, configure waited 0.6 s in line and 4.4 s in staging.

We had two wrong guesses. One was that the new cell had forgotten configure's usual time, and paced it. But the time was lost in staging, and every scheduler learns those times from the ledger. The other was that the cell had forgotten which builders had the sources. The ledger's rows had that too.

What it had forgotten was the sample, with the generator's [habit](habits.md). With a habit a builder fetches 5 MB of the tree, and without one all 300 MB. So the builders that the rows called warm had almost nothing. The runs that the new cell adopted had been given a sample, and so offered none. The first offer came from a run that had fetched everything and ended, about 15 s later. At four builds a second, that is 60 whole trees, beside those that the cell had others fetch ahead.

In a test of the dispatcher alone, all of 30 leases after a new epoch lacked the sample. The same test showed that this also happened without any fault, each hour, when the sample expired.

In those seconds, the median builders' machine went from wanting 52% of its time to 80%. Sound builders were rested 22 times in that Day, all within 6 s of the replacement. Their runs were probably late indeed, beside those fetches. An adopted run cannot seem late by mistake, since it is judged only by its builder's own reports. With stand-ins, which use no processors, a failover with 245 steps running rested none.

## Options

| option | verdict |
| --- | --- |
| Take the sample from the leases that builders state again | It needs no new fact, but fails if no generator happens to be running. |
| Attach it to each result, as the times of runs are | Every scheduler would know it, but not after a restart of all. |
| **Add it to the warm lineages in a builder's row** | Chosen. Those rows exist for just this purpose. A cell reads all cells' rows, since a division may bring it a generator without its builders. |

A sample's age is not in the row, since a cell has no calendar. So an inherited one is renewed after ten minutes. A renewal costs one build the fetching of a whole tree.

## What it gave

This is `day --steps 6000 --source-scale 1 --time-scale 0.3 --builders 6 --slots 64 --builds 24 --rate 1 --fault kill-leader --fault-after 10s`, with real builders and a seventh of the tree. They are single runs on four cores of a busy machine, and the second has other changes too.

| | before | after |
| --- | --- | --- |
| staging of configure in the slowest builds, ms | 475 | 43 |
| the most that a build added, s | 0.83 | 0.40 |

## Why the cells were replaced

That was no needless move. Their scheduler's host had withheld 50 to 68% of its processors for 22 s, and took about half for a minute more. No cell was moved to even out the schedulers during the Day.
