# Evaluating on every scheduler

## The problem

At f08a7e6 the leader evaluated every build. At 25 builds a second on 1,000 builders, evaluation's p99 was 3.2 s, and a failover repeated all of it.
Builds also waited for the memory budget while they held part of it, so after a restart 300 large builds stopped each other, and their running
steps were killed as orphans. None of this was simulated, since the simulator had its own copy of the leader's decisions.

## Options

| option | |
| --- | --- |
| The leader alone, behind the new stream | "Put all that a leader decides in one package, which the simulator runs", 2b4ca30. |
| **Every scheduler evaluates a share** | "Evaluate builds on every scheduler", 8c60f1a. |

The evaluator was rewritten just after. So the figures below compare later commits with the same commit in which `Leader.choose` passes over all but the leader.

**Throughput.** `load evaluation`: cached builds of 40,000 steps, 20 clients at a time, on an otherwise idle machine of 32 cores. Each scheduler is held to two cores.

| builds a second | leader alone | 3 schedulers | and 3 that do not vote |
| --- | --- | --- | --- |
| 432018f, three runs | 84, 74, 75 | 208, 193, 198 | 251, 210, 192 |
| d938af5, three runs, once warm | | 216, 214, 210 | 285, 243, 274 |

Six give 1.1 to 1.3 times what three do, and the aim was 1.7. With six, none was saturated: they used 1.0 to 1.5 of their two cores. The limit was probably the 20 clients, which
wait for each build in turn and share 20 cores with the cache nodes. The leader still spent 4 to 6 ms on each build that it did not evaluate. More clients on other machines would tell.

A hop of a chain of 500 steps took 5.7 to 6.1 ms with the leader alone, and 5.3 to 5.7 ms with shares, at 432018f. A lone build stays on the leader.

**Failover.** 2,000 builds from 50 users, each a recipe of 1,200 steps that sleep, on 256 slots. "Heard" is when `why` showed 17 of them, spread over all, waiting
for builders again. One run each at d938af5, on a machine with a load average near 150. No running step started again.

| seconds | leader alone: heard; a small cached build | shares: heard; a small cached build |
| --- | --- | --- |
| leader killed | 8.3; 0.64 | 1.6; 0.52 |
| leader paused | 10.0; 0.85 | 2.6; 0.84 |
| all schedulers restarted | 10.1; 0.52 | 5.4; 0.32 |

With 10,000 such builds, at 693a126, none was refused, and the cached build took 0.04 s. They were heard 3.8 s after a kill and 26 s after a restart,
and the largest scheduler had 7 GiB. These recipes are small. With 40,000 steps and scattered edits, a build that is evaluated again must also fetch its
recipe: 300 of those were heard 4.5 s after a kill at 8c60f1a. I did not get 2,000 of them submitted, since each takes about 24 MB in the cache.

**A cold storm** of 100 builds of 40,000 steps, at 3e88afb, took 1.25 times one build plus 22 s, and plus 17 s, where 5 s is the aim. The machine's load average was over 150.
In the second run each step ran once, and the largest scheduler had 869 MiB. The configure steps started 8 to 10 s late. I did not find out why.

After a restart, the limit is the leader's loop, which took in about 330,000 wants a second.

## A second failover

A scheduler that comes to lead keeps the builds that it had, which is half of them where there are three schedulers. So the first failover was quick, and the next was not.
Now the leader passes all but 64 on to followers that have time, a few at each tick. It leaves alone those of a `--check`, whose reruns would be repeated.

One cluster on 16 cores, with 2,080 steps running and 4,000 builds in flight. Half had 40,000 steps and a few edits, and nearly all the others 1,200 new steps, so there were about 2.4 million wants.
The figures are the seconds until `why` showed the last of 27 sampled builds waiting for builders again, and for a cached build begun at the fault. No running step started again.

| fault | before | passing on, with 18 s between faults |
| --- | --- | --- |
| all restarted | 10.5; 2.4 | 11.4; 2.7 |
| leader paused | 5.9; 0.8, just after the kill | 1.8; 1.0 |
| leader killed | 2.4; 1.2, as the first fault | 2.3; 0.9 |
| leader paused again | | 3.3; 1.2: it had yet to pass on about 800 |

With only the 2,000 builds of 40,000 steps, a pause took 0.9 s and a restart 5.6 s.
A restart is bound by evaluation, at 30 ms of processor time a build. Recipes that differ in every page, as with 3% of the sources edited, cost far more, and 2,000 of them did not fit the disk.

## Decisions within it

| question | choice | why not the other |
| --- | --- | --- |
| Who calls whom? | The leader calls each scheduler. | A follower would first have to learn who leads. |
| Does an answer wait until the follower's own ledger has the entry? | No. It carries the entry. A share checks the latest such entry against its ledger when the leader changes. | A follower hears of a commit only with the next append or heartbeat, up to 100 ms later. Not built. |
| How does a follower know that a cache node's receipt still counts? | It sends the receipts that it relied on, and the leader checks them. A stale one resets the share. | Evaluating all builds again after each restart of a cache node would never end while one keeps crashing. Asking the leader would add a round trip to each stored merge. |
| How long does a new leader wait for the schedulers to say what they hold? | Not at all. It hands out inherited builds two for each processor, and a late scheduler keeps those still in line. | A paused leader would cost every failover the whole wait. |
| What happens when memory is full? | An evaluation is dropped, and starts again later. Its wants stay. | Any wait while holding memory can stop the others. |
| How many wants does the leader hold? | The evaluator's one window narrows to a sixteenth past 700,000 wants on a scheduler. | The leader needs about 1 KiB for each. Credit from the leader would be a second window. |

## Admission

At f08a7e6 only a user with 8 waiting builds could be refused for a backlog, and its length was estimated from the mean of past steps. So 400 users were never
refused, while 50 users with long steps could be. Now the line's pace is the count of steps that ended in the last 10 s, and from it follows how long a newcomer
would wait. While next to no step ends, nothing is known, and nobody is refused for the line.

400 users offered 32 builds a second, of one step of 1 s, to 8 slots, for 30 s. One run each.

| | accepted of 960 | their wait: p50; max, s |
| --- | --- | --- |
| f08a7e6 | 960 | 52.4; 95.7 |
| refuse by the newcomer's wait | 303 | 1.9; 38.1 |
| **and serve newcomers in the order of arrival**, d938af5 | 300 | 8.2; 9.0 |

## Wrong guesses

- I let the leader keep two builds at all times, and take more whenever it had fewer busy than the others. With six schedulers it then evaluated twice
  their share, and was the bottleneck. Every client also shook hands with each scheduler that could never lead, about 3 ms of its CPU.
- I counted only whole reports as signs of life. A follower that sent a result of 15 MB over 40 Mbit/s lost its builds.
- Once audits were simulated, one ran after its inputs were collected, having waited past a retention time of 3 s. Audits now [expire](quarantine.md#audits).

## What is not handled

A scheduler whose processors are merely slow gets fewer new builds once it has a line, but keeps those that it has. A build that knows the outcomes of
reruns, as in a `--check`, is never dropped for memory, and repeats them if it moves.

## The thresholds

| after | this happens |
| --- | --- |
| 0.3 s in which a scheduler is silent, or its ledger lags | It gets no new builds to evaluate. After 1 s, its builds move. |
| 1 s in which a build waits for its scheduler's processors, or for the cache | It moves, once, if another scheduler has room. |
| about 4 s in which a scheduler reaches fewer cache nodes than another | Its builds move. |

Admission refuses everyone, and a flooding user from three quarters of the bound, when 20,000 builds are unfinished, waiting steps fill a third of the leader's memory, no scheduler has memory
for evaluating, 16 builds for each processor have waited 2 s on every scheduler, or a fact has waited 1 s to enter the ledger.
At `max_builds`, one user could take each place as it comes free. So the place is kept briefly for a refused user who has fewer builds.
