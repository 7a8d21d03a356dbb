# Pacing a rebuild

## The problem

Day added 1.8 s at the median and 5.5 s at the 99th percentile on 1,000 builders, while no machine was busy on average: builders 30%, cache nodes 50%, the leader 30%. Two earlier studies had guessed at a central queue.

A throwaway patch made the leader write one line for each step: wanted, leased, reported and applied, with the builder's own times. Set beside each machine's load for each second, it showed no such queue.
The leader's longest turn took 52 ms, and a commit 6 ms at the median. What it showed was bursts. An edit to a core header comes every 12.5 s, and 31,000 leases then left in one second.
A step costs these machines about 33 ms of processor, tunnels included, so the builders' 400 cores were full for four seconds, and the cache nodes' nearly so.

| a step of a small build, ms | staging p50; p90 | storing p50; p90 |
| --- | --- | --- |
| in a second with builders under 55% busy | 8 to 25; 15 to 60 | 15 to 45; 35 to 120 |
| in the four seconds of a burst | 45 to 340; 110 to 600 | 20 to 400; 50 to 1,100 |

Nearly every build has one of its five hops in a burst. It also showed that all 280 configures had run on eight builders of one machine, 92 of them on one, and up to 26 last steps on one builder.

## Options

| option | |
| --- | --- |
| Priorities alone: niceness, and the builder's own queues. | They were in place, and cannot reach a neighbour's builder on the same core, the kernel's network work, or a cache node's processors. |
| A window of unstarted leases for each builder. | It wastes no time, but keeps the processors full for just as long, and needs a message for each start. Not built. |
| Start each step when its slack is a quarter spent. | Most steps have nearly the same slack, so the burst only comes later. Not built. |
| A fixed rate for each pool. | It idles slots where they are scarce. Not built. |
| A rate of (longest line) ÷ (a third of the step's slack). | Built. |

The median compile has 28 s of slack, and only some dozens of the 40,000 have none. Each paced start moves one clock for the pool, so builds that share a rebuild do not multiply the rate.
Where slots are scarce the line is long against the pool, and the pace is faster than slots come free.

The cost is in wrong estimates. A step that was short last time and is now the longest starts up to 8 s late. A first build has only guesses: a second for each step, and a minute for what a generator adds.
Those did pace it. With 100 generators of 40 trivial steps each, on 8 slots, `why` said `paced`, and the build took 7.5 and 7.8 s where the same steps without generators took 5.3 and 6.6, on a busy machine.
So a build is paced only until the step that was taken for its longest has ended.

With it went three changes of placement. Ties between spare builders go to ones far apart in the order of joining. A running heavy step counts a quarter of its staging against the next.
And light steps go last to builders that keep a generator's tree or are booked for a wide step.

## Figures

Day of about 280 builds, on 1,000 builders that share 50 machines of 8 cores, with 24 cache nodes of 4. One run each, on new machines each time.

| commit | small builds' added p50; p99, s |
| --- | --- |
| 005dc80 | 1.79; 5.47 |
| cefe459: niceness by the slots that a build holds | 1.53; 5.24 |
| 9d1ec3a: the longest steps first, pacing, these changes of placement, a gate in the builder, and [fewer calls to the cache](cache-calls.md) | 0.84; 2.96 |

So the gain of each part alone is not known. In the last run, larger builds were within their target. The median build still lost 0.19 s in the client, 0.12 s around configure,
0.13 to 0.36 s before a rebuild's first want, and about 0.04 s at each hop. A builder's first seal of a recipe took 0.7 s.

Its slowest builds showed three more causes, which 489d0cc answers. A hundred builders fetched their last steps' inputs together, and filled the cache nodes for two seconds: they now take turns.
The leader's disk stalled for 50 ms whenever it passed its rate of operations: the ledger now syncs at most 700 times a second. And a build that overtook another in one rebuild was not paced.
Neither those changes nor any later one has been measured on a farm, since no machines could be had.

## Wrong guesses

**That the longest paths went first.** The dispatcher orders its line, but with free slots there is no line: steps started in the order of the evaluator's walk, which took 0.8 s on a quiet machine.
The [evaluator now wants them in order](step-order.md), and the longest 60 are leased 0.22 to 0.33 s after configure's entry.

**That a running configure does not load its builder.** [An earlier change](one-estimate.md) took that load out, since it spread configures over 50 builders. With none, the builder with the freshest tree got ever more.

The first traced run was lost: the script gathered the files before the load had ended.
