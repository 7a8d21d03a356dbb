# One urgency for each step

This replaces the rule of [pacing.md](pacing.md).

## The problem

The tail of Day follows bursts. A rebuild was spread over a third of its slack, 8 s at most, and a line of 1,024 steps or fewer not at all. So every rebuild ended in a burst of 1,024, and a hundred files were a burst of their own.
Pacing, niceness, the slots for short steps and back-pressure each had their own idea of a large build.

## The choice

One function gives a step its urgency: its slack, whether its build is bulky, and its niceness. The priority enters there: an urgent step has no slack, and a batch step always has 5 s.

**Slack is measured against a running step.** A step must end before the build's longest does, less a fifth of that one's time and 0.3 s. Both times are those of [the same step in earlier commits](stragglers.md#what-is-alike).
The evaluator's paths mix measured times with guesses, such as a minute for a generator. That is why the old rule took the 64th longest, and could not serve small builds. Now a path can only shorten the slack.

**The gap between two starts is the slack divided by the steps in line.** That is the lowest even rate that meets the deadline, and needs no figure for what a start costs.

**Headroom only quickens the pace.** While builders' processors are under a third busy, storing takes under twice its best time and the ledger keeps up, the pace doubles each second. Otherwise the excess halves at each tick.

| option | |
| --- | --- |
| A rate from idle cores ÷ the cost of a start. | Builders that share a machine each report all its cores. Not built. |
| Hold steps back past their slack while there is no headroom. | Real compiles keep processors full by design, and each build that inherits the rebuild would wait too. Not built. |
| Only the even rate. | A compile error would come up to a minute late on an idle farm. Not built. |

The builder's [wait for a free processor](free-processors.md) stays, with its own bound of 1,024 steps, for the steps that no pace has spread out.

## Figures on four cores

`small-day --steps 1200 --builds 45 --rate 0.7 --package-scale 1 --builders 2`, alternately. Other work ran on the machine's other cores, so the times are only a sign. Every run ran each step once.

| seeds 5; 6; 7 | before (80f4c5b7) | after (5f2e6fbe) |
| --- | --- | --- |
| added p50, s | 0.21; 0.38; 0.44 | 0.17; 0.22; 0.23 |
| added p99, s | 2.11; 1.21; 3.24 | 0.43; 0.67; 0.75 |
| the worst large build, beyond 1.1 × its bound, s | 0.23; −0.32; −1.53 | −1.10; −1.03; −1.04 |
| builders' CPU for a step, ms | 5.4; 5.8; 6.0 | 5.5; 6.2; 5.6 |

## Small Day on 32 cores

Seed 5, on a machine of its own, alternately. "Before" is dd7119a0 with only this change reverted. Every run passed its gates.

| | before | after |
| --- | --- | --- |
| added p50, s | 0.511; 0.384; 0.261 | 0.252; 0.242; 0.258 |
| added p99, s | 2.903; 1.395; 0.469 | 0.468; 0.393; 0.413 |
| the worst, s | 4.268; 1.837; 0.473 | 0.496; 0.397; 0.466 |
| waiting for the host's processors, s | 210; 44; 7 | 14; 7; 32 |
| CPU for a step, ms: builders | 20.4; 17.2; 12.5 | 13.9; 13.1; 13.4 |
| cache nodes | 11.3; 8.7; 6.4 | 6.9; 6.7; 6.8 |
| schedulers | 6.5; 6.3; 4.9 | 5.9; 5.6; 5.7 |
| clients | 2.0; 1.6; 1.2 | 1.3; 1.3; 1.3 |

The host disturbed the first two runs of the old rule most, so their ratio overstates the gain. Between the two calmest runs, the p99 fell from 0.47 to 0.39 s, for 5% more of the builders' CPU and 13% more of the schedulers'.
So the old bursts just fit a calm machine, and the gain is mostly where processors are short.

The slowest builds now all inherit a rebuild. Most lose 0.13 to 0.24 s in the link after its longest compile, 0.1 s in and before configure, and up to 0.1 s in the last step. All of them come to that link at once, without slack, so no pace can spread it.

## Slack is for a bystander

Two builds on an otherwise idle farm were slower for the pace. One had a step of 15 s, and 400 that an edit had taken from 0.1 to 14 s. The other had 200 trivial steps at `batch`.

A pace helps only a build that does not need the step. So a step has slack only while such a build, above `batch`, is at work. And slack is a prediction, so it is multiplied by the part of the build's paced runs that were not late.

| s; one run each, on four busy cores | before | after |
| --- | --- | --- |
| grown steps, alone | 22.6 | 15.1 |
| beside another build | 23.5 | 16.9 |
| `batch`, alone | 4.5 | 0.2 |
| beside another build | 4.5 | 4.5 |

The cost: a build that arrives during a lone rebuild's first seconds meets its burst. Ending the pace at the first late run was not built, since one straggler would release 40,000 steps.
A cold build has no known times, and so no pace. In one of 4,000 steps, a profile had 16 samples in the dispatcher and 357 in the ledger.

## What the leader's loop pays

CPU time on busy cores, old and new alternately.

| µs for a heartbeat and its flush | before | after |
| --- | --- | --- |
| 2,000 builds, of which 150 share a paced rebuild (`BenchmarkAtThePeak`) | 55; 54; 59 | 0.32; 0.35; 0.34 |
| 2,000 builds on a farm whose memory is full (`BenchmarkOnAFullFarm`) | 1,375; 1,235; 1,046 | 258; 296; 518 |

Each flush had asked every waiting build again. Time moves only at ticks, so a paced build now stays out of turn until the next, and other searches stop at 256 builds between ticks. The ticks themselves take 4.5 ms a second at the peak.

With builders that start no process, the loop takes 27 µs a step and the whole leader 80 to 108. Asking a fact for its kind once took `wire.Fits` from 2.4 to 1.4 µs, which that total does not show.
Holding acknowledgements until the next lease or tick gave 90, 88 and 94 µs against 108, 95 and 94. That is within the noise, and was not kept.

On 32 cores, `tools/schedload` ran 25,472, 25,103 and 25,019 steps a second at f81b4a7b, so the aim of 35,000 is missed. The leader took 188 to 233 µs a step there. The limit is probably its one loop, which was not profiled on that machine.
A fifth of the loop encodes facts, and could move off it.
