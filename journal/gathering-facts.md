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
