# Fair shares of the processors

## The problem

Fair shares of slots are not enough where builders have more slots than cores, or share a machine with the rest of the
cluster. In the baseline's hog, small builds got their slots at once and still added 10.5 s at the 99th percentile. The
leader's log put the time in staging: 224 ms a step on average during a cold build, for work that takes under 1 ms alone.

Part of the cause was a surprise. Each sandbox ran in a session of its own, and with the kernel's autogroups each session
gets an equal share. Eight busy builders thus left one share in nine to all schedulers, caches, builders and clients.

## What we chose

The sandbox has a process group instead of a session, and each lease carries a niceness that rises by 2 for each doubling of
the steps that its build has going, from 8, up to 15. A cgroup for each build would be exact, but needs delegation.

`load hog --steps 12000 --builds 16`, on an idle 32-core machine with 256 slots, alternately (776d635 and 0512462):

| | before | after |
| --- | --- | --- |
| small builds' added p99, s | 2.53, 1.67, 1.85 | 1.41, 1.72, 1.52 |
| small builds' added p50, s | 0.81, 1.17, 0.98 | 1.19, 1.31, 1.21 |
| the cold build, s | 13.6, 14.8, 14.7 | 12.3, 12.7, 12.7 |

I expected small builds to become nearly free of the hog. They did not: the tail shrank a little, and the median grew. The clear
gain was one that I had not aimed at, 14% on the cold build itself, probably because builders now stage the next steps while
the last ones run.

At full size the hog's small builds still add 2.8 s at the 99th percentile (5c412a6, one run).

## What it costs

On a busy machine, sessions seemed to be worth 20% of the rate of trivial steps. There they also won processors from the other work.
On an idle one (089ccf5, 16,000 steps, alternately):

| trivial steps a second | sessions | no sessions | no sessions, no niceness |
| --- | --- | --- | --- |
| 256 slots | 4,483, 5,199, 4,843 | 4,639, 4,266, 4,478 | 4,662, 4,558, 4,394 |
| 32 slots | 4,068, 4,167, 4,097 | 4,238, 4,116, 4,115 | 4,251, 4,142, 4,088 |

So it costs about 8% with eight times as many slots as cores, and nothing with one slot a core. It stays, for the 14% on real steps.
