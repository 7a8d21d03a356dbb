# When builds leave an evaluator

**The problem.** The leader took all builds from an evaluator that had lagged for about a second. That suits a slow link. Under overload it [fed a collapse](bugs/moves-feed-the-collapse.md), since a build that moves is evaluated again and states all its wants again.

| option | outcome |
| --- | --- |
| Only death moves a build | Rejected. A faulty link must add at most 5 s, and a scheduler that is cut from a cell still sends pulses. |
| Dismiss it as before, and hand its builds out only where there is room | Rejected. The end of its stream ends its owner, so even the builds that come back state their wants again. |
| **Death takes all. One that lives keeps its stream, and passes builds on while another has time** | Chosen. It is the way in which a leader already shed its own. Up to 16 builds go at once as before, and so do all after 20 s without any progress. |
| Never pass on a check, or a build that has moved before | Tried, and taken out. More than 16 of those [stayed on a crippled follower](bugs/checks-stay-on-a-crippled-follower.md). They now go last. |
| Also leave a build that waits for memory or a processor where it is | Tried, and taken out. In the last part of an overload the idle schedulers are what finishes those builds. One run finished 35 in 43 s, where one without that rule finished 58 in 21 s. |

**Method.** `load stand-in-overload` with 40,000 steps, at 3 and then at 6 builds a second for 60 s. Five schedulers of 1 GiB shared three cores, and the caches and the driver a fourth. The machine was busy, so only counts are given.
In the first two pairs the three voters shared one core. In the others the two hosts shared one, and the two evaluators another. The first three runs after the change had the rule that was taken out.

| pair | moves of over 16 builds at once | repeated evaluations | cells replaced | builds unfinished after 90 s, of those accepted |
| --- | --- | --- | --- | --- |
| 1 | 9, then 0 | 465, then 65 | 19, then 6 | 140 of 217, then 0 of 216 |
| 2 | 2, then 0 | 120, then 48 | 5, then 8 | 8 of 193, then 99 of 221 |
| 3 | 0, then 0 | 62, then 104 | 4, then 4 | 16 of 190, then 46 of 213 |
| 4 | 0, then 0 | 59, then 99 | 0, then 0 | 68 of 224, then 49 of 245 |

**What that shows.** The large moves are gone. It shows no gain in what is carried. At this size an evaluator holds under 100 builds, and a run's outcome depends most on how many were admitted. The large farm was not run again, and these runs were not repeated once builds could move twice.

## One budget

Slow hosts still lost their cells in those runs, stalled builds still moved one by one, and the leader and the hosts took builds once few facts were recorded.

| change | why |
| --- | --- |
| Once the chosen evaluator's line is overdue under a busy leader, the cluster counts as overloaded for 10 s. Trouble that begins in that time moves nothing until it has lasted 10 s. A closed stream acts at once, and missing pulses after 2 s. | No scheduler has room then. A crippled host also makes lines overdue, but its trouble comes first, so it is replaced as before. With the usual second for pulses, stalls of full evaluators repeated 16 and 39 evaluations in two runs. The 2 s came after those, and have not been run on real schedulers. |
| One living scheduler loses work at a time: each second, or each 10 s in an overload. | Both hosts were once blamed at one instant. A longer spacing in calm times would break the 5 s of a faulty link, whose other end may be blamed first. |
| A build that waits for a processor or for memory stays, and a late evaluator only costs one point more. | It now waits in the line, where it costs nothing. |
| The leader stays busy while a line is overdue. | A slow overload ended that state, and sent builds to the hosts. |
| Builds leave a crippled follower in every turn of the leader's loop, one for each processor of the taker. One on probation takes them too. | In ticks, [hundreds took up to 15 s](bugs/builds-leave-a-crippled-follower-slowly.md). |

These were tested by counts, and measured only [together with admission](admission.md#on-real-schedulers).

**What is left.**

- Until a line is overdue, a host whose pulses pause for 0.7 s loses its cells.
- In an overload, a link that is faulty but carries pulses can add 10 s, and a paused follower 2 s.
- While a host is barred, an evaluator gets its cells and stops taking builds, which loads the remaining one.
- The builds of a dead evaluator still go to full ones if all are full, where they wait in line.
- A scheduler that has half of its memory in use, or an overdue line, takes no builds from one that lives.
