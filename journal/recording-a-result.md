# From a result to its dependent

**Outcome.** On a quiet machine the hop takes 8 ms, and a result that a build waits for does not queue behind a rebuild. On separate machines it took 30 to 75 ms, most of which is seven messages in a row between crowded hosts. One queue was our own: the leader spoke to all builders at one instant. It now does that in turns. And one brief stall of its machine no longer makes it hand over.

## Where the time goes

In [the last Day](day-on-a-farm.md#the-run-at-4fb7dbb1), `messages and record` added up to 230 ms on the median build's chain. The leader's own figures from that run clear most suspects.

| suspect | evidence |
| --- | --- |
| syncs under a cap on operations | A sync took 1.0 to 1.8 ms on average, and 98% of the leader's took under 4 ms. It made 1,200 writes a second of the 3,000 that it may. |
| compactions, or stalls of the database | 96% of the commits took under 32 ms, and the schedulers wrote 9 MiB a second. |
| the collector | Each scheduler collected 8 to 12 times, and stopped for 7 to 25 ms in all. |
| the commit | It took 9.9 ms on average, for two messages and one sync. |

So a message cost about 3.5 ms there, where the network's part is 1. The hop has seven: the lease, the report, the fact to the leader, the append, its acknowledgement, the news of the commit, and the answer. With the sync and the wait for a commit's turn, that makes the 30 ms of the quickest hops. The schedulers' hosts withheld 10 to 70% of the time that they wanted, and each message wakes several threads.

To see the rest, a throwaway build noted the time at which each step passed each point. It ran `load stand-in-day --rate 5 --builds 170 --time-scale 0.2 --seed 9521` on 32 cores, with five schedulers on four or five each. These are the second pair of runs, in ms. They are of all steps but compiles and archives.

| mean; p99 | before | with turns |
| --- | --- | --- |
| the lease and the report, beyond the step | 1.8; 12 | 1.8; 13 |
| the cell's loop | 0.1; 2 | 0.1; 2 |
| to the leader | 0.5; **11** | 0.3; **2** |
| the commit, of which 2.5 wait for its turn | 4.4; **15** | 4.3; **10** |
| to the host's copy of the ledger | 0.5; 5 | 0.5; 4 |
| the cell's answer, and its way to the owner | 0.6; 3 | 0.6; 3 |
| in all | 8.0; 27 | 7.6; 25 |

The first run with turns gave the same. The first without them was disturbed, and took 12.3 and 104 ms. Compiles took 19 to 26 ms on average, since thousands end together, but those on the median builds' chains took 8 to 9. The builds' added p50 was 0.10 s either way.

## The leader's standings

The leader tells each builder and client twice a second that it leads. All those calls woke on one beat, which was meant to save an idle process its wake-ups. With 1,000 builders and 200 clients it was a burst of 1,200 writes, and the leader's ticks and some of its probes fell on the same beat. From 200 builders on, callers now take 50 turns. A write is dearer on the farm than here, so the gain should be larger there.

## A hand-over with no fault

Two elections on one farm had no fault. Only the first left a log: the leader gave way since "its link is slow". It goes by the kernel's smoothed round trip to the cache nodes, which must be over 20 ms for 1.2 s. All probes leave on one beat, so one stall of 300 ms adds 37 ms to every connection at once. The kernel forgets an eighth of that with each round trip, and a probe comes five times a second. So the verdict can come a second after the trouble has ended.

To reproduce that, three schedulers and three cache nodes ran in network namespaces, and `tc tbf` held up all packets to the leader for a moment, eight times. A run shows one hand-over at most, since the next leader then takes slowness for its load.

| runs with a hand-over | stalls of 0.3 s | of 0.4 to 0.55 s |
| --- | --- | --- |
| at first | 1 of 1 | 2 of 2 |
| the latest probe's time bounds the kernel's round trip | 0 of 1 | 2 of 2 |
| **the leader probes every 20 ms while its probes take under half of the kernel's figure** | 0 of 1 | 0 of 3 |

**The second row was a wrong guess.** TCP also sends packets again during a stall, those count as lost, and that share fades just as slowly. To bound it too would hide a lossy link, on which most probes are prompt. More probes bias nothing: they only bring both figures up to date sooner. With 30% of the leader's packets lost, it was replaced after 2.3 s at the median of 16 runs before, and after 2.1 s now. The slowest took 4.0 and 5.1 s.

The second election's leader was lost with its log, and its cause is unknown. Heartbeats have a connection of their own, and pulses go on while the ledger's loop waits for its disk. The bursts of standings were the only thing that we found ahead of them. A follower now logs for how long its leader was silent.

## What we did not build

| option | why not |
| --- | --- |
| Let a critical result skip the wait for a commit's turn | It saves 2.5 ms a hop, or 1% of Day's added wait. Archives and links alone are 300 results a second, so it would double the syncs. |
| Let a host that has an entry on its disk, as the leader has, take it for committed | It saves two messages of seven. But the rules for old disks assume that only a leader decides that. **Superseded:** it was [built later](commits-at-the-host.md). |
| Move cells off a host that loses much time | In that Day every scheduler lost over half at some time, so cells would have moved again and again. Each move holds them up for 0.6 s. |

## The cost of following

`BenchmarkFollowing` logs and applies results as each scheduler does, compactions included. These are CPU times on four busy cores, from one run each, in µs a result. The last column includes 3 for making the facts.

| 4 million results | compactions and flushes | seeking absent steps | memtable | in all |
| --- | --- | --- | --- | --- |
| as it is | 6.9 | 3.0 | 3.0 | 29.5 |
| compacting level 0 at 8 sublevels, not 2 | 2.9 | 4.8 | 3.3 | 27.4 |
| memtables of 128 MiB, not 32 | 2.8 | 5.2 | 4.5 | 29.1 |
| both | 1.7 | 6.4 | 4.4 | 29.2 |

What compaction saves, look-ups lose, and an evaluator makes 40,000 of those on a rebuild's critical path. So the options stay.

On the ledger's loop, applying took 6.2 µs a result. An entry's builder and the names of its outputs now share the dictionary's text, and are no longer interned one by one. That took decoding an entry from 1.1 to 0.6 µs. **A wrong guess** was that the memtable would take sorted keys more quickly. It took 2.9 µs either way, and sorting 0.2 more. That half of the loop goes only if [storing leaves it](beyond-forty.md#the-steps-in-their-order).
