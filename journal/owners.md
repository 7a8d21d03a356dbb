# Owners beside the shards

**Outcome.** Each stream from the leader to a shard has an owner in it, on the shard's scheduler. Wants, answers, events and timings no longer touch the leader's loop. Cells push what has changed, so watching asks them nothing. A busy leader evaluates nothing. A successful build's client no longer lists its steps for `--events`.

## The problem

A Day of stand-ins at 10 builds a second had an added p99 of 2.9 s, and a step cost the leader 491 µs. Its profile had three causes that were no part of dispatch:

| | of the leader's CPU |
| --- | --- |
| It evaluated 83 of 217 builds, since a follower that lagged by 0.3 s counted as worse than a full leader. | 11% |
| Each client with `--events` listed all 40,000 steps at its end, which evaluates the build again. | 10% |
| Each such client walked its build's running steps ten times a second. | 6%, and more in the cell |

## Where the owner stands

| option | verdict |
| --- | --- |
| The shard talks to the cells itself | The leader would need a second path for shards of 0.9, whose wants still come to it. |
| One owner for each scheduler, which outlasts leaders | Timings would survive a failover. But it must follow the ledger by itself, and agree with two leaders at once. |
| **One owner in each stream, as a hop between the leader and the shard** | Chosen. The leader has one path, and never sees a want. For a shard of 0.9, that hop simply runs in the leader's process. It ends with the stream, and so needs no cleaning up. |

I first chose the place by the cluster's protocol, and ended all streams when that rose. But every new cluster raises its protocol just after it starts, so its first builds moved, as the simulator showed at once. Now the leader calls `Own`, which 0.9 lacks.

**Clients stay with the leader.** The plan was to send them to the owner. But a client can rely only on reaching the leader, and only the leader may tell it of the end. So the owner encodes batches of events, and the leader passes the bytes on unread. Progress needs no call at all, since it is part of each build's status.

## Rules that the hop needed

- **An answer does not wait for the owner's copy of the ledger.** The shard already copes with that, and a follower's lag would otherwise be added to every hop. Only an empty answer waits, and for the leader's orders: it may mean that the build has a new image.
- **After a stream to a cell is lost, the shard restates its wants,** once every cell has been heard. Until a report shows that it has that order, no cell hears that a build rests. It restates only that cell's wants: the owner hands it a test for them.
- **An owner asks every cell for a reply in each tick.** One to which alone a cell is silent loses its builds. Admission goes by the wait for that reply.
- **The leader hears of statuses once in a tick,** and at once of a result, a failure, a first want or a first rest.

A build that moves leaves its timings behind. Its failures stay with the leader, and the ledger has any that were lost on the way.

## After a failover

A new leader means new owners, and each shard states all its wants to them, though the cells may have lived on. With 2,000 builds that is millions, and takes seconds. Results that cells had kept during the election are recorded at the start of the term, just before the new owners come. Their answers were dropped, so each such build waited until that very want came up again.

| option | verdict |
| --- | --- |
| The owner outlasts the leader | It saves the restating and the timings. But the shard must check its copy of the ledger against each new leader, while cells go on answering with entries that the copy has yet to apply. It must also end the builds whose end was told to nobody. Not built. |
| **A cell keeps the successes of a build without an owner, and the new owner joins every build at once** | It takes a dozen lines. The restating then only finds the answers that were on their way when the stream broke. |

These are single runs of `load stand-in-part --part 0.025 --rate 30 --time-scale 0.25 --slots 400`, with five schedulers and four cells, all on four shared cores. About 200 builds of 1,000 steps were in flight, so they show only the fixed delays. No step started again.

| fault | added p50; p99 of the builds in flight, s |
| --- | --- |
| the leader is killed | 0.27; 0.66 |
| the leader is paused | 0.35; 0.85 |
| a host of two cells is killed | 0.24; 0.37 |
| such a host is paused | 0.27; 0.73 |
| all schedulers restart | 0.39; 1.66 |

One run then paused the leader under 2,255 such builds, but other work had taken most of those cores, and clients already needed seconds to upload. The p99 was 10.7 s, and 295 steps started again, since one builder was silent for 4 s after its cell had been moved. That did show a fault of mine: the new leader had been a host, and began to move cells 1.4 s into its term, first one that could have stayed. It now waits 10 s, and moves its own first.

After that, three runs had 2,254 builds in flight, of only 500 steps: `--part 0.0125 --rate 40 --time-scale 1.7 --slots 500 --builds 2500`. The four cores were shared with the driver and with other tests. No build failed, and no step started again. **All three miss their targets**, and the last column shows how far the driver was starved itself. No quiet machine has run this, nor builds of full size, nor the loss of an evaluator.

| fault | added p50; p99, s | target | the latest start of a client, s |
| --- | --- | --- | --- |
| the leader is paused | 0.48; 2.95 | 2 | 1.5 |
| a host of two cells is paused | 0.36; 2.17 | 2 | 0.3 |
| all schedulers restart | 0.31; 13.5 | 10 | 8.3 |

On a quiet machine of 32 cores, at 2a2ab7ed, the same three runs **met their targets**. They ran side by side on ten cores each, once, with `--fault-after 58s`, and had 2,132 builds in flight. Nothing had been mended for them, so the misses were the shared cores'.

| fault | added p50; p99; most, s | the latest start of a client, s |
| --- | --- | --- |
| the leader is paused | 0.15; 0.60; 1.26 | 0.04 |
| a follower is paused; we did not check that it was a host | 0.15; 0.80; 0.81 | 0.05 |
| all schedulers restart | 0.16; 7.15; 8.39 | 3.7 |

After the restart there was a leader within 0.6 s. Builds of full size are still unmeasured: `load in-flight --users 1` had submitted only 784 of its 2,000 when its 230 s were over.

## What a watcher costs

A cell keeps each build's count of running steps anyway. It finds those that are storing by one walk in each tick, over the few steps that are. That is less than a second count in every waiter would cost. Starts are noted only for builds that somebody follows. So a loop does one comparison for each build in each tick, and one append for each start. I did not time a watcher by itself.

## The end of `--events`

The client listed the steps because some that count as run never make an event: they ran for another build after this one was accepted, but before it came to them. Comparing counts would not do, since a hit that is run again has an event and does not count. So the evaluator gives the list of what ran. The owner adds an event for each that has had none, and the last message says that nothing is missing. Any other ending still lists the steps.

## The spill

A leader is busy for 10 s after a second with 2,000 facts. It then takes no build while any follower answers. A follower that lags keeps its builds as long as its ledger and its orders both move. [Under overload](overload.md#moving-builds-made-it-worse) it may also stand still for 2.5 s. I first gave lag a limit of 5 s. But an overloaded follower passes any limit, and a deaf one should not get that long.

## What it gained

A Day of stand-ins at 10 builds a second, with three cells in the leader's process, durations × 0.3 and 320 builds. Three schedulers had 8, 7 and 7 cores of a quiet machine of 32. Three alternating runs of 0506a344 and 06910e1a, all of which passed their gates. These changes were measured only together.

| | before | after |
| --- | --- | --- |
| added p50, s | 0.73, 0.41, 0.45 | 0.18, 0.16, 0.16 |
| added p99, s | 2.04, 1.39, 1.64 | 0.38, 0.36, 0.42 |
| the leader's process, µs a step | 529, 479, 502 | 391, 374, 365 |
| the leader's loop, µs a step | 14, 13, 14 | 2, 1, 1 |
| each cell's loop, µs for each of the farm's steps | 34 to 42 | 30 to 35 |
| an owner's loop on a follower, likewise | | 5 to 6 |
| evaluations that the leader took, of about 157 | 48, 66, 56 | 0, 0, 0 |

## What more seeds found

At seed 22 of the roaming cell, an epoch that had been replaced, but had not heard of it, read its successor's result from the ledger and later leased the same step. It had passed over facts that it had not proposed. Now any applied entry ends the task of its step, in every cell.
