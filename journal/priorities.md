# Priorities, preemption and superseding

## The problem

Fair shares only decide who gets the next free slot. Beside five users of CI, an engineer's build of 4 s took 25 s: it got a sixth of the slots, and each only once a long step had ended.

## The choices

**A line for each priority.** The next slot goes to the highest priority that holds less than a tenth, and else to the highest that waits. One slot cannot be split in tenths, so a priority that stays short also gets every tenth turn.
With plain turns among those that are short, an urgent build would have had only a third of a one-slot pool. A user's slots count only within one priority, so their nightly build costs their own edit nothing.

**A stopped step's slots are handed over at once.**

| option | |
| --- | --- |
| Abort, and lease when the builder has reported. | Needs a count of slots that are about to come free, or each turn of the loop stops more. Another step may take the slot meanwhile. Not built. |
| Freeze the step. | Its memory stays, and a builder voids a run that was paused. Not built. |
| **Hand over at once.** | For the milliseconds of a kill, a builder has one process too many. |

The youngest steps are stopped, and only if that makes room on one builder. So a wide step never stops some and then waits for the rest. A batch step whose loss would leave its priority below the tenth stays, even if it is wide.
The count of stops is [in the ledger](bugs/stops-forgotten-in-line.md).

**Batch does not get every free slot back at once.** Each hop of a small build stopped a batch step, and a step can be stopped only twice. In `load batch`, 40 builds made 170 stops, and then the p99 of their added wait was 57 s.
Batch now leaves the last few slots free for a second after a higher step ends. That alone gave 66 stops and 0.49 s (one run each, on four busy cores).
It only delays the day when no step can be stopped. So steps that were stopped twice take at most half of a pool, until no higher step has ended for 10 s. That can idle the other half, if batch has nothing else.
With both rules, on 12 cores of a machine of its own, the p99 was 0.44 and 0.36 s, with 63 and 56 stops.

**Superseding needs no fact.** The group is part of the request. The leader proposes the earlier build's end when it activates the later one, and so before that can end. A new leader that finds both unfinished does the same.
A rule in the ledger would have made it atomic. But every reader of a build's end would then have had a second kind of end to know, without the progress and failures that only the leader has.

A superseded build's running steps go on until its successor first rests. Without that, a push would restart every long test that it had not touched. Steps behind a generator that must run again are still stopped.

## What was checked

`TestANormalBuildPassesBatchStepsThatFillTheFarm` counts five runs for four steps. In 1,000 seeds of `TestStormsOfAFleet`, 642 steps were stopped and 711 builds superseded, and no rule broke.
