# More builds than the schedulers can carry

[Admission by the line](admission.md) has replaced this window.

**Outcome.** When work has waited 0.5 s inside busy schedulers for over 2 s, admission keeps to a window of unfinished builds. An overloaded follower keeps its builds. That was enough in short runs. But [five minutes at full size](#five-minutes-at-full-size) still took the schedulers to two thirds of their speed, and they did not recover in time.

## The problem

Admission knew of slots, memory, the evaluators' lines and the leader's own ledger. A full cell showed in none of those. With only rebuilds, one cell's loop was 97% busy, builds waited 23 s longer than they needed, and none was refused.

## The sign

Each owner asks all cells for a reply in every tick. That takes as long as the slowest cell and the owner's own loop need to get to it. The leader takes the larger of this and the follower's lag, from the evaluator that is best off. It counts only if the leader is busy, so a starved machine with little work refuses nothing. A loop's share of busy time would not do, since a healthy cell is full for seconds after each edit of a core header.

## What to do about it

A build's steps come about 8 s after it is accepted, once it is configured. So whatever admission does, it sees the effect that much later. I tried rules in a model: one server, twice its capacity offered for five minutes, and the mean of four seeds. The p99 leaves out the first 40 s.

| rule | carried ÷ capacity | p99 of the wait, s |
| --- | --- | --- |
| A window that drops to the builds in flight at every delay, and moves by 3% a second (one seed) | 0.72 | 1.0 |
| A window that is set once, and moves by 3% a second | 0.94 | 2.9 |
| It shrinks by 1% and grows by 3% | 0.99 | 7.1 |
| The second, with admissions spaced evenly | 0.92 | 3.5 |

I had expected the first to be right. But builds end in clumps, so it took each dip for the capacity. The code shrinks by 2% and grows by 3%. With the first 40 s, the p99 was 9 s under the other three: by the first sign of trouble, 8 s of twice the load are already in. Where one build in 50 brings half of all work, no rule carried more than 0.89 or had a p99 under 7 s.

A flooding user first got three quarters of the window, as of other limits. But a failover can open the window for a moment, and would then have refused the busiest users for ten seconds.

## The window closed too readily

At first a wait of 0.2 s for 1.5 s set the window, and it stayed for 30 s. On separate machines that did more harm than any overload. At 20 builds a second it was set in the first burst, at 110 builds, and 13,900 of 24,600 steps a second were carried by followers that were 60% busy. In a Day at 4 builds a second, one follower whose host took a third of its time set it, and 91 submissions were refused for up to 25 s. Both times the number in flight was still rising, which 3% a second cannot follow.

Now it takes 0.5 s for 2.3 s, which is longer than a lagging host keeps its cell. And a window lasts only for as long again as waits have. A real overload has built up many seconds of waits by the time that the window bites, so it keeps its window. In the model that carries 0.96 of the capacity, with a longest wait of 1.9 s after the first minute.

One run before that change had a leader and one follower on a core each, `--part 0.25`, and 16 builds a second. The follower was what was full. The window was never set, and the evaluators' line did all the refusing. Accepted builds added 2.6 s at the median and 6.7 s at p99, and it recovered in 2 s. That line counts builds, of which most are heirs with little to do, so it is a poor measure of time. No quiet machine has run the overload at full size.

I also tried to shrink faster the longer the wait is. At up to 4% a second the model's longest wait was 5.4 s, and at 6% it was 9.4 s. The window then falls too far, lapses in the calm that follows, and lets in another flood.

## Moving builds made it worse

`load stand-in-overload` on four shared cores, with its driver on the same ones: 10,000 steps, 240 stand-ins, six cells, and 20 builds a second. These are single runs, so trust only the counts.

| | evaluations in the measured part | of which repeated | added p99 of accepted builds, s |
| --- | --- | --- | --- |
| the window alone, twice | 510; 184 | 426; 68 | 39; 18 |
| and followers keep their builds | 76 | 2 | 20 |

Two rules probably took a slow follower for a broken one, and I changed both at once. A cell's slow reply counted as a cut, and now only its silence does. And a follower that sent no report for 0.7 s lost its builds. It now has 2.5 s, while its process still speaks to the ledger. Each run carried as many steps a second as the same cluster had at half of the rate, or more.

A second run of the last row repeated 7 of 137 evaluations, with a p99 of 31 s. The first had missed its gate by 9 executions in 249,523: see [below](#steps-that-ran-twice).

One run on a machine of 32 cores, whose host took back about a quarter of their time, had the window alone. It collapsed in the same way, with 55 of 95 evaluations repeated and 47 builds unfinished after a minute.

## Steps that ran twice

Those 9 executions did not come back on four cores. On two, five runs of five missed the gate, by 27, 48, 2, 1 and 5 executions. A stand-in that printed both leases of each such step, and when the first had ended, showed three causes. I had suspected a cell that was replaced for its lag. One was, and no step ran twice for it.

| cause | evidence | cure |
| --- | --- | --- |
| A cell took the time for which a report was on its way for a part of the run. It rested sound builders, and gave their steps backups. | One step had ended 0.9 s before its backup was decided. In one run, 27 builders seemed slow within two seconds. | A run is only as long as its builder's own clock has shown, by the uptime in each message. |
| A builder whose stream had broken could not come back. It gave its cell's host 1 s to answer, and then tried only the leader as a relay, which took more than its 3 s. | Builders went round like that for 24 s. Their steps went to others after 20. In one run most builders ended up on relays, so that the leader gave way. | The direct call stays open while the relay is tried. |
| A stand-in said that its step had begun before it had read the inputs. A real builder says so after staging. | A step of 57 ms spent 1 s reading from the cache. | It reads first, and its slot is free while it stores. |

After all three cures, five more runs on two cores ran no step twice. Three had a rate of 6 builds a second and passed. Two had the first five's rate of 10. One of those passed, and in the other the starved driver could not dial in time, which failed seven builds.

Counting only up to the arrival of a builder's last message would have been simpler. But a message that arrives now may itself be seconds old.

## Clients that wait for a processor

A client gave its whole handshake 5 s, of which its own wait for a processor was a part. Now only each wait for the peer has that limit. I could not make the old rule fail with 300 clients and 600 busy loops on one core, so the gain is not shown.

## A paused leader

With three cells, a paused leader cost the builds in flight 2.3 and 2.7 s. It is replaced after 0.6 s of silence, but counted as up for 0.9 s. So it was the scheduler with the fewest cells, and could be given its own again. Now a scheduler that has been silent for half a second gets no cell, and loses those that it has after 0.7 s. The same run then gave 0.67 s. That had 42 builds in flight, with stand-ins on shared cores. With 224 in flight and one cell, a killed leader gave a p99 of 1.8 s. Nobody has tried 2,000.

## Five minutes at full size

This is one run at f9ead367, on a machine of 32 cores. Three schedulers had four cores each, and the stand-ins the other twenty. An earlier run had a p99 of 1.03 s at 9 builds a second, so we took 8 for the capacity.

    load stand-in-overload --pin 0-3,4-7,8-11 --time-scale 0.2 --rate 8 --builds 4800 --timeout 150s --seed 5103

The host was short of processors, and the part at 8 a second already had a p99 of 5.6 s. It passed its gates, and carried 9,400 steps a second.

| time into the overload, s | builds in flight | steps a second |
| --- | --- | --- |
| 10 to 75 | from 130 to 750 | 11,000 to 18,000 |
| 80 to 130 | up to 1,220 | 7,000 to 12,000 |
| 135 to 300 | about 1,230 | 3,000 to 9,400, and 6,000 on average |
| 300 to 414, after its end | from 1,240 down to 1,100 | about 7,500 |

So the schedulers still carry less when more is offered. Admission let in over a minute and a half of work before it held the number in flight, and that number then hardly fell. At the end a follower's ledger loop was always busy. We did not trace why the window came so late.
Our time ran out, and we stopped the run 114 s after the overload's end. So its gates are unchecked, and its waits unknown.
