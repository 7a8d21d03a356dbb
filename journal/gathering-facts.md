# Gathering a busy leader's facts

**The problem.** The schedulers' CPU for a cold build of 40,000 steps had gone from 38 to 82 s. I looked for a new cost for each step, and found none: the profile is syncs, socket writes and wake-ups.
A commit costs three schedulers about 1.3 ms of CPU, however little it holds, and they made up to 450 a second. So their CPU follows the build's length, and that had doubled, from 22 to 42 s, for the builders' sake.

The limit of 450 was a sleep inside each sync. While the leader slept it heard no acknowledgement, and each follower slept again.

| option | verdict |
| --- | --- |
| A lower limit, in the same place | Each hop would wait for two sleeps, and a chain of steps could make only 200 hops a second. |
| A fixed wait before each commit | It delays an idle cluster. |
| **The leader gathers proposals, and nobody sleeps** | Built. A batch takes one of 400 turns a second, and two if it has several facts. |

**Gain.** 3,000 steps that sleep for about 0.1 s, on 64 slots and five cores, alternately:

| | before | after |
| --- | --- | --- |
| commits | 2,269; 2,251 | 1,226; 1,203 |
| the three schedulers' CPU, ms a second | 973; 966 | 723; 670 |
| from Raft's taking a batch to its application, mean ms | 2.7; 2.8 | 1.5; 1.7 |
| the build, s | 5.15; 5.08 | 5.11; 5.10 |

**Cost.** The third row leaves out the wait for a turn, which by arithmetic rose from 1.1 to 2.3 ms. So a fact takes about as long as before.
With all cores busy, as under `load trivial`, commits were already rare, and nothing changed.

## The scheduler alone

`tools/schedload` had fallen below its 35,000 steps a second. By profiles on four cores, a step costs the leader's loop 25 µs against 19 in 0.4, and the ledger's loop 11 against 9.
The check of each fact against the protocol, by reflection, is about 2 µs of each. Under such load a commit's turn has always come, so the leader's loop still encoded the results: 15% of its time. Now it hands on all but a few.

**A wrong guess: that the loop, the ledger and the builders only take turns.** They do, but making them overlap gave smaller messages, more CPU and no more steps. The last two rows were dropped.

| `-builds 3` on 32 cores; the host was busy in the third runs | thousand steps a second | the leader's µs a step |
| --- | --- | --- |
| 0.4 | 28.5; 38.4; 30.8 | 172; 159; 196 |
| before | 31.7; 32.4; 23.8 | 175; 195; 203 |
| encoding off the loop | 31.8; 29.4; 15.9 | 170; 190; 348 |
| and a flush each 5 ms | 32.2; 32.2; 26.8 | 234; 237; 255 |
| and at most 1,024 leases in a flush | 28.1; 33.8; 17.3 | 285; 236; 374 |

So even the first shows no gain, and the loop may not be the limit. The next suspects are the ledger's window of 2 MiB, and the dispatcher's brake while the ledger is behind.

**That guess was right after all.** Three builds hid it behind their start and end. With the default of eight, on 32 cores, the loop was idle for up to a third of the time in slow runs, and never in fast ones.
One turn took the whole farm's results. The ledger was then behind, so the brake stopped all leases. Each figure is one run.

| | thousand steps a second |
| --- | --- |
| as it was, on a busy host; with `GOGC=400`; with `GOMAXPROCS=8` | 27.0; 28.3; 42.0 |
| without the brake, which keeps shares fair | 40.3 |
| **a flush each 10 ms** | 39.9 |
| no brake, and a flush each 20 ms | 41.0 |

The floor is now the loop's 22 µs a step, or 45,000 a second. All rows check facts against the protocol in their encoded form, and keep first runs in a table by identity. Those two were not measured apart.
