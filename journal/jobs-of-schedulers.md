# One job for each scheduler

**Outcome.** With five schedulers or more, a third of them host the cells and evaluate nothing. A host hears of each commit at once, and applies it before it syncs later entries. A cell that lags like every other follower stays where it is.

## The problem

The first runs with stand-ins on separate machines had five and ten schedulers of 8 cores. Cells were dealt out to all followers, and all followers evaluated.

| finding | evidence |
| --- | --- |
| Eight cells were slower than one. | At 7 builds a second, one cell on the leader added 0.34 s at the median and 1.15 s at p99. Eight added 0.46 and 2.43 s. |
| The loops waited for processors. | A follower's ledger loop was 0.5 to 0.95 busy by the clock, on 0.25 of a core. Cells were 0.4 to 0.6 busy on 0.12. |
| Evaluation caused that. | It took a third of a follower's CPU, in bursts that filled all cores. Its 3.4 GB of live heap made the collector take another fifth. |
| Cells did not stay. | In two minutes at 20 builds a second, 6 were replaced and 12 more moved. |
| More schedulers did not help. | Each of nine followers took 220 µs for each of the farm's steps, where each of four had taken 300. Each identifies every rebuild. |

## Options

| option | verdict |
| --- | --- |
| Give the loops priority within the process | Go has no priorities. More threads than cores would leave it to the kernel, but the collector's assists would still hit the loops. Not tried. |
| A process for the cells beside each evaluator | It needs its own copy of the ledger, or a stream of outcomes, and an operator would have two things to run. |
| **A scheduler has one job** | It is a rule in the leader, and needs no message. Fewer schedulers also evaluate each rebuild. |

A third is about the part of the cells and their builders' streams in those profiles. Voters are the first to get cells, so with three voters a commit waits for no evaluator. A scheduler keeps its job when another returns, or every fault would move the cells twice. In a group of three the leader hosts all cells, as it does the only one, since a busy leader evaluates nothing anyway. An admin who fixes the number of cells still has them dealt out to all three.

## What it gave

Ten schedulers, with the same seed and durations × 0.1. These are single runs on machines whose hosts took up to a quarter of their time. The second also has the changes below, [the later window](overload.md#the-window-closed-too-readily), and builds in runs.

| builds a second | added p50; p99, before | after |
| --- | --- | --- |
| 10 | 0.98; 2.62 s | 0.42; 1.43 s |
| 15 | 2.9; 9.8 s | 1.03; 2.34 s |

Five schedulers added 0.23 and 0.81 s at 7 builds a second, where eight cells had added 0.46 and 2.43 s.

On one machine of 32 cores, five schedulers took only rebuilds at 66,000 steps a second, in three alternating runs. All passed their gates. Other changes of that hour are in the second row too.

| | steps a second carried | added p50, s |
| --- | --- | --- |
| 2fffa51c | 38,700; 47,000; 43,300 | 9.8; 4.8; 7.3 |
| with this page's changes | about 49,500; 52,000; 44,000 | 3.3; 3.3; 5.2 |

The second row's steps are worked out from the leader's cores and its cost of a step, since the lines with them were cut off. In all but its first run, the leader still had cells, whose loops were full. It had started before its followers had caught up, taken all cells, and given up only one in five seconds. Now it gives up one a second, or all at once on an idle farm. A Day in the same benchmark ran into my time limit before its gates, and so has no figure.

The profiles of the ten schedulers showed why collecting was so dear. A scheduler of a large farm [lets its heap grow further](leaders-memory.md#stalls), but it judged the farm's size by the builders that called it. None calls one that neither votes nor hosts a cell. So just the evaluators collected at the pace of a laptop: an idle one had run 27 collections to the leader's 10, for 40% of the garbage, and marking was a quarter of its CPU. The size now comes from the ledger.

## A host learnt of commits late

The leader held back the message that only says what is committed, since the next append says that too. That was right while the one cell was on the leader. But a cell on a follower answers once its own copy has applied the result, and takes a want once its copy is as far as the owner's. So each hop waited for the next fact: 5 ms under load, and up to a heartbeat of 100 ms in a lull. If the news came with new entries, it then waited for their sync as well.

From a builder's report to the next lease, with a round trip R and a sync S:

| | before | now |
| --- | --- | --- |
| builder to cell, and cell to leader | R | R |
| the leader's turn to commit | 0 to 5 ms | the same |
| to a follower, its sync, and back | R + S | the same |
| the news of the commit | R/2, and 5 to 100 ms | R/2 |
| the host's sync of the entries that bring the news | S | none |
| cell to owner, owner to cell, and cell to builder | 3R/2 | the same |

The ledger's loop also does nothing else during a sync. Under load each of the four messages that pass through it waits S/2 for that. Raft's asynchronous writes would save three of those waits. I left that, since the rules for old disks assume that a log is synced whenever the loop takes a message.

## Only rebuilds, measured directly

The figures above were worked out from others. These are from `stand-in-rebuilds --builds 30 --rate 1.6 --seed 6113`, with five schedulers and the driver sharing 32 cores (AMD EPYC). It offered 66,000 steps a second. The runs alternated, and all passed their gates. Each rate is over only 9 s, the second half of the arrivals. The host was short of processors throughout, most of all in the first pair.

| | 0.9 | d49e7ff8 |
| --- | --- | --- |
| steps a second carried | 21,900; 26,700; 28,500 | 45,100; 46,400; 36,300 |
| the leader's CPU for a step, µs | 275; 244; 251 | 46; 43; 57 |
| all 30 builds, s | 55.5; 47.7; 45.5 | 31.3; 31.9; 34.2 |

So the targets of 49,000 and 40 µs are both **missed**. In each run the busiest loop was a follower's ledger, at 0.85 to 0.87, and not a cell.

## Should a farm divide only when a loop needs it?

One cell beat eight in the first runs, so we considered dividing by load, and not by the number of builders. We kept the rule.

- That result came from hosts that also evaluated, and heard of commits late. With those mended, the divided farm is the quicker one at 7 builds a second: 0.23 and 0.81 s, against 0.34 and 1.15 s. Those are single runs of different commits, and one cell was not run again.
- In the last Day on 1,000 builders, the seven cells' loops were 1.2 busy in all. Part of that is paid once in each cell, but a single loop would have had little room for a burst.
- A division pauses all cells. Dividing by load would do that just when the farm is busiest.

We also compared one cell with seven, with five schedulers on four shared cores, in three alternating runs of `stand-in-day --part 0.14 --time-scale 0.2 --builds 120 --rate 4`. The medians were alike: 44, 60 and 34 ms with one, and 58, 34 and 29 with seven. The machine was too busy for a p99. The loops of seven took 145 to 169 µs a step in all, and the one took 69 to 90. So dividing showed no cost in latency, though a whole Day on separate machines may differ.
