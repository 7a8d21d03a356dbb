# What a rebuild and its heirs cost an evaluator

**Outcome.** The first build of a rebuild costs a third less, and an heir holds and allocates about 30% less. An heir's time has not moved: 114 ms meets the target of 120, and misses that of 30. Three ways to shorten it gave nothing, and four more were not built.

## The problem

In an overload, evaluators filled first, mostly with identifying steps and collecting garbage. `BenchmarkEvaluatingADay` played only 4 builds a second, where few inherit much. It now also plays 40 a second with a lag of 100 and durations × 0.1, and `whole-rebuilds`, whose heirs wait for 20,000 steps each. It collects garbage between the builds' turns, since a collection that fell on three first builds had hidden a gain of a third.

## Where an evaluator's scheduler spends its time

| % of its CPU | Day on 1,000 builders | stand-ins on 8 cores, 5 builds a second |
| --- | --- | --- |
| evaluation | 28 | 41 |
| streams to the cells, with their transport | 18 | 14 |
| following the ledger | 13 | 22 |
| marking and sweeping | 12 | 2 |
| events and timings | 9 | 7 |
| the shard and the owner | 9 | 5 |

So even free evaluation would not double what an evaluator carries. In the second profile about half of evaluation, and most of the streams, went to new steps. Each evaluator that meets a rebuild pays those again.

**The limit.** A new compile needs about 26 blocks of SHA-256, or 1 µs. It took 33. An ordinary build must look at 1,270 libraries, at three misses of the processor's cache each, which is about 1 ms. It takes 43. No line of either profile has 5%: a miss costs up to 300 ns on these machines, and a visit has about 25.

An ordinary build at 40 a second visits 1,270 merges, 1,690 libraries, 670 links and 2,600 compiles, and identifies 450 steps. Most of those compiles are unchanged, but lie on its 20 new pages, which have no fans.

## What was tried

All runs are on one core each of a machine of 32, side by side. Equal programs differ by about 8%.

| change | by itself | kept |
| --- | --- | --- |
| Only the 2,048 longest steps of a rebuild are identified in order, and the bulk in the order of the walk | first build: 1,301 ms to 864, and 924 to 991 in four later runs. All builds: 102 ms to 83. | yes |
| A bit for each member that ran, in place of 24 bytes; small scratch space outlasts a rest | 160 open builds: 746 MB live to 688, which is 0.36 MB less of the 1.2 that each holds. An heir allocates 9.0 MB, down from 12.5. The same time. | yes |
| Ask the memo cache at the visit, while a library's steps keep being known | 1,066 of an heir's 1,452 identifications find an earlier one. Sparing them the line gave 83 ms against 83 and 84. | no |
| Remember that a merge is deferrable, and find leads by their last places | 5% of the profile, and nothing on the clock | no |
| Huge pages, by advice and collapse four times a second | 119 ms against 122, on two busy cores. The host's own pages are probably small. | no |

**A wrong guess,** twice: that a line of the profile is saved when its work goes. It was the first to touch a page, and the miss moved to the next.

The bulk's order costs no time on the critical path unless a step beyond the longest 2,048 is critical. In Day those take under 9 s, against 30. A test that wants 5,000 steps in exact order still holds, since fewer than 4,096 are never taken as a bulk.

| not built | estimate, from the profile | why not |
| --- | --- | --- |
| One record for a library with all that it needs, so that its page is never touched | 10 ms of a build; nothing for an heir of a whole rebuild | A new memo of results, for 5% of the scheduler's CPU. |
| Fans that pass to a page's variants | 8 ms | The same. |
| Judge a group's answers once, when it ends | 11 ms of an heir's 114 | A failed build would have to take up what it had put off. |
| Copy the last build's futures, and walk only what a change reaches | 35 ms | It needs all pages to keep their shapes. The fake monorepo never adds a file, and real ones do in every few commits. |

The first three together would leave an heir about 85 ms. What stands in the way of 30 is that it still has 2,600 wants of its own, for libraries, links and edits, at 12 µs each, and wakes 600 times with cold caches.

## What is full next

One run of `load stand-in-capacity --rates 4,8 --builds 200 --time-scale 0.1 --seed 11` had three schedulers, the cache and 1,000 stand-ins on 8 cores. Every gate passed. It shows costs, and no capacity: at 8 a second those cores were full.

| builds a second | added p50; p99, s | cores: leader with 7 cells | the two evaluators | the driver | a follower's ledger loop, µs a step on the clock |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.25; 2.81 | 1.98 | 0.62; 1.22 | 1.59 | 39; 42 |
| 8 | 2.07; 4.81 | 2.30 | 1.37; 1.19 | 1.87 | 30; 30 |

- **The two evaluators together take about 300 ms a build,** following included. At 40 a second that is 12 cores, before any slack, and the farm's are slower. So five schedulers will not carry 40.
- **Runs stay.** With time to spare one evaluator does most, as intended, and under load they were even. Spreading always would have each identify every rebuild. That was not compared.
- **Following the ledger was not changed.** It took 57 µs of CPU a step in the profile above, 25 of them on its one loop. Unless larger batches halve that, as they [did before](decoding-ahead.md), the loop is full near 40,000 steps a second.
- **A cell filled first** when 300 stand-ins had only one: its loop took 167 µs a step on the clock, and carried 5,900 a second of 9,200. The evaluators then used 1.1 and 1.3 cores.
