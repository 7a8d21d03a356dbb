# Cut and slow links

## The problem

Raft asks only whether a leader reaches the other schedulers. At f08a7e6 a leader that was cut from everything else kept its place until builds failed, and a
client that was cut from the leader waited for a minute. A result of 15 MB crossed links of 40 Mbit/s as one entry, in front of the heartbeats, and set off a run of elections.

The figures below come from one shared machine, with each node in a network namespace, `nft` for cuts, and `tc tbf` with a burst of 256 kB for slow links.
Its kernel has no `netem`, so pure delay was not tried. Each figure is one run.

## Reaching the leader through a follower

| option | why not |
| --- | --- |
| Followers forward each call | The leader would have to trust a follower's word for who called, and every new method would need forwarding. |
| The leader always gives way to one that the caller reaches | Two callers with different cuts would pass the lead back and forth. |
| **A follower carries the TCP bytes** | Chosen. TLS runs from end to end, so no method, policy or revocation changes. It connects only to listed schedulers. |

A caller must notice a silent cut, and gRPC lets a client ping only every 10 s. So the leader repeats its standing twice a second. That also finds one-way cuts,
because TCP stops sending when acknowledgements do not come.

## Giving way

Each scheduler tells the others how well it is placed, and `ledger/succession` compares. Judging a leader alone would flap whenever the cache nodes are down.

- **Builders.** The first rule compared counts of open calls. Idle calls outlive a cut by seconds, so the lead went to schedulers that were cut off too: three hand-overs
  where one was needed. Now the heir must be relaying for most builders, which proves that they reach it.
- **Slowness** is the kernel's round trip, since a timer in the process would take a busy machine for a slow link. I feared that BBR would keep queues too short
  to see. Beside one transfer, the round trip was 1.7 s at 1 Mbit/s, 0.5 s at 4, 20 to 300 ms at 10, and mostly under 10 ms at 40, where slowness costs little.
- The first rule took the sum of the trips to a majority and to the cache nodes. Four slow followers of five then deposed a sound leader. Now the trip to the cache nodes must be slow too.
- **I did not expect slowness to follow the lead.** With every scheduler at 2.3 Mbit/s, each new leader filled its link, lost its probes or fell silent: 23 leaders in two minutes,
  where f08a7e6 had one. Now a leader that turns slow just after its predecessor stays, and followers bear four times a slow leader's delay, up to 4 s. That leaves one needless hand-over.
  The slowest small build beside it took 2.7 s in one run and 8.7 s in another, against 4.3 s at f08a7e6.
- Raft's check of the quorum went from 1.5 s to 5 s, since slow followers set it off. The one case that needs it soon is a leader that hears one scheduler of five, and that now hands over.
- A follower bears three times the longest pause that its leader has lately made, from 0.6 s to 1.5 s. A prompt leader that is paused is replaced as fast as before.

| fault, with 3 and 5 schedulers; cuts also one-way | added to a build | changes of leader |
| --- | --- | --- |
| the leader cut from the cache nodes, or from all but the schedulers | 0.9 to 1.1 s | 1 |
| the leader cut from the builders | up to 0.4 s | 1 |
| the client cut from the leader | up to 0.2 s | 0 |
| client and builders reach one follower only | up to 0.5 s | 1 |
| the leader hears one scheduler of five | 0.9 s | 1 |
| the leader at 0.5 to 20 Mbit/s, with a recipe of 30,000 steps to fetch | 0.4 to 1.9 s | 1 |
| the leader at 2 Mbit/s, 2,000 trivial steps | 0.9 s; 4.3 s while slow meant 90 ms, which its short queue never reached | 1 |
| all followers at 1 Mbit/s, 2,000 trivial steps | 0.1 to 1.3 s | 0 |
| all followers at 0.5 and 0.25 Mbit/s, the same | up to 7.4 and 13.5 s, for the results to cross | 0 |

The builds for the cuts had a step of 1.5 s under way, which hides up to a second of the fault. A whole cluster on two cores, beside 24 busy loops and 12 builds, kept its leader for 45 s, twice.

## A link that loses packets

With a share of the leader's packets dropped each way by `nft`, the leader kept its place: a check found that 35% added 13 to 30 s to small builds, and caused refusals.
The kernel's round trip stays tiny on such a link, because the wait before a segment is sent again is no part of it.

| option | outcome |
| --- | --- |
| Time the probes in the process | Not built. It takes a busy machine for a bad link. |
| Add the share of resent segments, times 200 ms, to the round trip | Kept. The rule for slow links then applies unchanged, with its guard against passing the lead round. Alone it added 0.9, 2.5, 3.5, 6.0 and 13.0 s in five runs at 12 to 50%. |
| **Also resign, if the hand-over takes 0.4 s and a majority is better placed** | Chosen. It added 0.1 to 2.5 s in seven runs at 5 to 70%, with 3 and 5 schedulers, and 1.8 to 4.5 s in twelve more at 20 to 50%. |

I expected noticing to be the hard part. It took about 2 s. But a hand-over must first bring the heir up to date over the bad link, where TCP backs off for seconds.
And once the followers had given up on the leader, it won the next election, because it had the longest log. So one that resigns does not campaign for 4.6 s.

Resigning also mended a leader that receives only 200 kbit/s, which had added 13 to 15 s in two runs of four, and now added 2.0 to 2.5 s in three.
The leader stayed beside a lossy follower, a lossy cache node and slow followers, and with the whole cluster on two cores beside 12 busy loops (one run each).

## Load is not a bad link

Under a burst on 1,000 builders, a sound leader handed over for a slow link. I had thought that load could not single one scheduler out, since all probe the cache nodes alike.
But the leader's machine sends about three times a follower's bytes, and its probes queue behind them. A throttled link looks the same: both are full. What differs is how much they carry meanwhile.

| evidence that another would do better | outcome |
| --- | --- |
| Its round trips are shorter | The old rule. An idle link always wins that. |
| It sends padding, to prove its link | Not built. Those machines were probably short of processors for small packets, which padding does not show. |
| It has carried more than the leader does now | Not built. A follower's best second is a bulk fetch, which says as little. |
| **The leader is slow while it carries under a third of its own best, or of 20 MiB/s** | Chosen. The link has then got worse, and is not just busier. It needs no new message. |

The bytes are the process's own, since a neighbour that fills the machine's link is a reason to leave. A link that has always been too small for the work, but carries over 7 MiB/s, keeps the lead.
I could not make the farm's overload on one machine, so only a unit test shows the leader staying. Leaders with recipes to fetch at 1 to 40 Mbit/s, or with 15 to 50% loss, still handed over.
At 2 Mbit/s and 2,000 trivial steps the round trip settles near the 20 ms that count as slow. In three runs of four the leader stayed, and the build took 7 to 13 s, against 3 to 7 s with no fault.

## Followers on slow links

Each run has a small build every 0.45 s, and every follower's inbound link throttled. `tbf` then queues 256 kB, which is 2 s at 1 Mbit/s. Three things filled that queue, and none was the ledger's entries.

| cause | change |
| --- | --- |
| An idle follower of five received 32 kB/s, mostly the list of members in every standing. | A stream carries each list once, and a standing serves as a pulse: 14 kB/s. |
| A follower that lost its builds for lagging was forgiven in 3 s, and fetched the next recipe. Idle ones rehearsed. | It is the last choice for 30 s. A rehearsal stops when it chokes the link. |
| The sender's kernel may hold megabytes of a call that has been cancelled. | `TCP_NOTSENT_LOWAT` of 64 KiB. Its part was not measured alone. On loopback, a large blob was read at 1.36 to 1.58 GB/s with it and 1.48 to 1.53 without, for 7% more time in the kernel. |

Seconds for the slowest build; for the median of the last ten. With no fault a build takes 0.4 to 1 s. The machine was shared, and the last column was the most disturbed.

| followers | besides the small builds | before | after | after, again |
| --- | --- | --- | --- | --- |
| 4 at 4 Mbit/s | every fourth has a new recipe of 3 MB | 4.0; 2.4 | 2.8; 0.4 | 2.3; 1.1 |
| 2 at 1 Mbit/s | the same | 16.6; 4.6 | 7.2; 0.4 | 8.8; 1.3 |
| 2 at 250 kbit/s | the same | 29 builds had no answer in 40 s | 18.4; 7.2 | 20.2; 9.9 |
| 2 at 500 kbit/s | one build of 2,000 steps | 1.1; 0.8 | 1.6; 0.5 | 6.6; 1.7 |
| 4 at 250 kbit/s | the same | 23 builds had no answer in 40 s | 14.0; 10.5 | 28.6; 23.5 |

From 1 Mbit/s down, that missed the 5 s allowed. Counting the bytes showed that the links were not the limit. With only the ledger to carry, the slowest build took 0.4 to 1.7 s at 1 Mbit/s.
And a step was 310 to 320 bytes on the wire, of which two digests are 64. The next two sections follow from that. Their runs had the disks in memory, since the shared disk's stalls hid all else.

### Keeping a majority's links clear

A build that had choked one follower went on to the next. And the first kept fetching: it heard what it had lost only once its ledger had caught up, which the fetch prevented. Now it is told as soon as it reconnects.

| option | outcome |
| --- | --- |
| A follower cancels a fetch when its round trips grow | Not built. The first long round trip ends only when the queue has drained, 2 s later. |
| A follower fetches in growing windows | Not built. It costs fast links round trips, and a link's burst allowance passes the first windows at once. |
| Only a minority of followers has builds, until it is short of processors | Built, and in the history. It was quicker, but it leaves one follower with all the builds, which a failure then moves. The simulator's test of even shards refused it. |
| **Only a minority has builds that are being evaluated, and the leader takes over from one in trouble** | Chosen. Builds that rest are spread as before. It does not apply above 64 builds, where every processor is needed. |

Seconds for the slowest of 24 builds, every fourth with a new recipe of 3 MB, with all followers at 1 Mbit/s:

| schedulers | other builds under way | before | a minority has builds | a minority evaluates |
| --- | --- | --- | --- | --- |
| 3 | 2 | 10.7; 11.4; 12.6 | 1.2; 1.3; 1.2 | 2.0; 2.3; 2.9 |
| 5 | 2 | 12.3; 12.3; 13.4 | 2.4; 2.3; 2.4 | 3.3; 3.6; 3.9 |
| 3 | 70 | 11.7; 12.3; 9.1 | 8.7; 9.2; 9.6 | **10.3; 6.0; 8.5** |

The last row still misses. So may two builds that rest on different followers and get large generated recipes at one moment; that was not tried.
Rehearsals still run on all followers at once. One of a recipe of 3 MB delayed builds by 2.6 to 3.0 s.

### Fewer bytes on a full link

A step's bytes were largely the headers of its own packets, and text that every result repeats. While the round trip of the connection for entries is 50 ms over its least, entries now gather for up to 50 ms,
and are compressed against all that the stream has carried. A link that is fast, or only long, does neither. And no rehearsal starts on a link that is still full.

Seconds for a build of 2,000 steps, which takes 3.5 s with no fault, and for the slowest small build beside it:

| both followers | before | after | small, before | small, after |
| --- | --- | --- | --- | --- |
| 500 kbit/s | 6.3; 6.6; 6.4 | 6.0; 6.6; 5.9 | 0.8; 1.2; 3.0 | 3.4; 0.7; **5.2** |
| 250 kbit/s | 16.5; 16.7; 17.0 | **11.3; 11.5; 11.7** | 12.1; 14.5; 15.3 | 4.8; 4.7; 4.9 |

At 500 kbit/s nothing was gained. The slow small builds came in the runs in which both followers got about 150 to 250 kB more, which fits a rehearsal. On a busier machine, the same build once took 24 s both before and after, and 20 s with no fault.

At 250 kbit/s a follower received 650 kB in place of 960, and the build still misses. The digests alone are 128 kB, or 4.1 s at that rate. Idling takes 10 of the link's 31 kB/s, which makes it 6 s.
So no encoding keeps within 5 s beyond about 1,600 steps, plus what the link's burst allowance passes. Fewer heartbeats, standings and probes would help, but they are what failover is timed by.

`tools/schedload` showed no cost, on a machine too disturbed to reach 35,000 either way. In thousands of steps a second:

| builds | before | after |
| --- | --- | --- |
| 3 | 29.7; 26.6; 29.3; 26.9; 28.6; 29.6 | 29.6; 23.8; 26.3; 31.1; 27.6; 29.0 |
| 8 | 30.3; 20.9; 33.0 | 32.5; 29.1; 25.1 |

## Back-pressure

| option for a large fact | why not |
| --- | --- |
| A second connection alone | It ends the elections, but the log is applied in order, so every build still waits 3 s. |
| The list of outputs as a blob | Each kind of large fact would need its own blob, retention and reader, and `wait` would need the cache. |
| **Parts of 128 KiB, two in flight, which small facts pass** | Chosen. It covers every kind. The state keeps the parts, since the log may be trimmed before the last. |

A quarantine may not pass a large fact: it covers only earlier entries, so a large result from a rotting disk would have escaped it. Review found that, and no test had.

Heartbeats now overtake entries, and Raft repeats its probe after each heartbeat. In the test that queued 13 MB for one follower in 10 s, so a large probe goes without its entries.

A budget of 2 MiB bounds what Raft holds, but alone it only moves the queue. So admission sees the age of the oldest proposal, and the dispatcher leases nothing while more
results are on their way than the ledger applied in the last 200 ms. With followers at 70% of the need, small builds beside a build of 40,000 steps took at most 0.9 s, against 1.1 s without
the dispatcher's part and 1.3 s at f08a7e6: little gain, and the need was measured under noise. At 20%, f08a7e6 had five leaders and a small build that hung for 60 s. Without the dispatcher's
part one hung too. With it the slowest took 9 s, of which the link's own queue can hold 6.

On a quiet machine of 32 cores, before and after the second connection and the budget, three runs each:

| | before | after |
| --- | --- | --- |
| a hop, ms | 5.02; 5.16; 5.23 | 4.78; 5.41; 5.27 |
| the scheduler alone, steps a second | 44,581; 43,050; 45,885 | 43,234; 42,147; 42,696 |

That is 4% less throughput. A follower uses 18 µs a step in place of 15, and I did not find out why.

## A silent name server

Go's resolver waits 5 s for each server, which was also the limit for a whole attempt to connect. A longer limit would add 5 s to every connection. So after 200 ms a second attempt
starts, whose resolver is refused the first server that it asks for. That needs no reading of `resolv.conf`.

## What slow followers add, in short

| all followers at | work | added |
| --- | --- | --- |
| 1 Mbit/s | new recipes of 3 MB, with up to 64 builds under way | 2 to 4 s |
| 1 Mbit/s | the same, with more builds, when every follower fetches recipes | 6 to 10 s |
| 500 kbit/s | a build of 2,000 steps | 3 s, and up to 5 s for builds beside it |
| 250 kbit/s | the same | 8 s, and up to 5 s for builds beside it |
| 32 kbit/s | a build of 600 steps | about 40 s, and perhaps an election |
