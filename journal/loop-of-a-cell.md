# A cell's loop

## The problem

The aim is 49,000 steps a second with the busiest loop at half of a core. With eight cells that is 80 µs for each step. In a Day on 1,000 real builders, seven loops took about 350 µs for each of their own steps, at only 720 a second each. And a step with 1,000 waiters took ten times as long as with one.

## Where it goes

These are shares of the loops' samples at a63c56c1. The stand-ins ran `stand-in-rebuilds` on 8 cores, which were too few: that run missed its gate, with 10 executions too many.

| % | Day on the farm | stand-ins |
| --- | --- | --- |
| taking wants and hints | 24 | 10 |
| of that, updates of rested builds, mostly with nothing new | about 8 | |
| choosing builders and leasing | 20 | 33 |
| builders' messages | 18 | 25 |
| applied facts | 10 | 10 |
| ticks, with telling the owners of activity | 11 | 7 |
| handing answers to owners | 4 | |
| across all those: placement's table of inputs | 5 | 6 |
| the history of steps | 4 | 8 |

No function has over 8% of its own. Nearly all of it is the first touch of something: a loop that wakes for a few messages finds nothing in the processor's cache. So a step is cheaper under load, and the Day's figure says little about the capacity.

## Changes

On 8 cores of a shared virtual machine, two runs each, in turn.

| change | measure | before | after |
| --- | --- | --- | --- |
| One pass over a step's waiters for each change, their hot fields together, and no look at a running step's attempts for one more heir | `BenchmarkInheritedRebuild`, ns for each want with 1,000 builds | 387; 430 | 340; 315 |
| | the same with 31 builds, less the steps' own cost | 690; 820 | 370; 560 |
| A flat table for the history | `BenchmarkRebuilds`, ns a step | 1,856; 1,805 | 1,389; 1,514 |

The same machine took 23 µs for a step with one waiter. So one more want costs 0.3 µs there, which is at the target and not below it, and a step's cost still grows with its waiters.

Three more changes save messages, which that benchmark does not count. Their gain is not measured.

- **An heir hears once a tick** while it has over 64 steps in the cell. Each result used to be one delivery and one wake-up for every heir. The build that first wanted the step hears at once, so no shared step starts later. An heir's own step that needs an inherited one may start up to 0.1 s later, while the heir has that many left.
- **A rested build is told to a cell only when something has changed.** Each wake-up had sent an update to every cell.
- **A tick visits only the builds whose steps have started or ended.**

`stand-in-day --builds 160 --rate 4 --time-scale 0.25` on 8 cores has only 1.3 wants a step, and so next to no heirs. There the loops took 6.8 s of CPU in 19 s before these changes, and 7.0 s after, which is about 85 µs a step. So nothing was gained for a step with one waiter. The later run, which had other changes too, added 0.46 s at the median against 0.27. Its uploads, which no cell touches, were slower by as much, and a third run, with all of these changes, added 0.23 s. So that was probably the shared machine. At that cost eight cells would carry 49,000 steps a second at 0.52 of a core each. That rate was not run, since 8 cores cannot offer it.

## Not built

| option | why not |
| --- | --- |
| Keep heirs' counts by the group. | With seven cells a group has about four members in each, and they end at different times. |
| Pass over other cells' results. | It would save about 3%. But an epoch that has been replaced relies on them in order not to run a step again. |
| Wake a cell only for its own facts. | At the capacity every batch has some. |
