# The parts of the dispatcher

## The problem

`Dispatcher` had 92 methods, and each could reach all of its 19 fields. Priorities, memory, backups and one policy for pacing all have to go into it, and no two of those changes could be made apart.

## Options

| option | for | against |
| --- | --- | --- |
| Packages, as `fleet`, `queue` and `placement` are | The compiler hides each one's state. | What is left shares `task`, `attempt` and `build`, which point at each other. Nearly all their fields would be exported, or reached through callbacks on the hottest loop of the leader. |
| Events between independent parts | No shared state. | One event, such as a lost builder, changes tasks, shares and leases in one go. The invariants hold only between whole events, so queues between parts would add states that nobody has checked. |
| **Layered types in one package** | A part sees only the parts that it names, and no behaviour changes. | The three shared structures stay open to all. |

## The choice

| part | holds | knows | methods |
| --- | --- | --- | --- |
| `term` | time, the fleet, effects | | 18 |
| `board` | tasks, builds and their answers | `term` | 37 |
| `lessor` | the key of leases | `board` | 6 |
| `recorder` | results on their way into the ledger | `board` | 5 |
| `restarter` | | `board` | 4 |
| `assigner` | placement, the mean run | `board`, `lessor`, `recorder` | 15 |
| `auditor` | what has been audited | `board`, `assigner` | 5 |
| `Dispatcher` | | all | 8 |

The calls already pointed one way: only three had to name another part, and no test changed. `board` is still large, and about a third of it only answers questions.

## A second cut

Priorities, memory, backups and pacing left `Dispatcher` at 8 methods, but took `board` to 56 and `assigner` to 36. Five more parts came out of those two, again with no change of behaviour.

| part | does | knows | methods |
| --- | --- | --- | --- |
| `board` | as before | `term` | 36 |
| `estimator` | learns times, memory and where inputs are | `board` | 11 |
| `pacer` | holds back steps that can wait | `estimator`, `recorder` | 7 |
| `preemptor` | stops batch steps | `estimator` | 6 |
| `assigner` | hands out slots | those, and `lessor` | 9 |
| `watchdog` | gives late runs a backup | `estimator`, `assigner` | 4 |
| `inspector` | answers questions | `board`, `pacer` | 13 |

## What was merged

A review mapped the dispatcher's rules to five mechanisms. Only what changes no decision was merged, since the rig could not judge the rest on a shared machine.

- Four rules counted the builders that could stand in for a troubled one, each once for its own cell and once for the others. They now share one set of troubles, and one count.
- A build's chain, which nothing read, is gone, and so is the care for leases of 0.8.
- The part `term` is now `epoch`, `lessor` is `leaseKeeper`, and the package `likes` is `history`.

The pacer's speed-up looked like the first to delete, since it spends the headroom of the very builds that pacing is for. But in a Day on 1,000 builders it was mostly idle. It acts while processors are under a third busy, and over 210 s they were 26 to 68% busy, and seldom under a third. So deleting it would gain little there, and would delay compile errors on a quiet farm.
