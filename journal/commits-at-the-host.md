# A commit that the cell's host sees for itself

**Outcome.** A hop has six messages between schedulers and builders, where it had eight. That holds for a cell on a voter, in a group of three voters. It is one round trip of about six.

**The problem.** In [the Day on 1,000 builders](where-the-time-goes.md), messages and recording took 250 ms along the median chain, and 30 to 36 ms in the quickest hops. Six round trips and three syncs would take 15.

| suspect | evidence from that run |
| --- | --- |
| the commit | It took 5.8 ms on average at the leader, and none over 64 ms. A sync took 0.9 ms there, and 1.8 on the hosts. |
| the wait for a commit's turn | 2.5 ms, by arithmetic, at 200 commits a second. |
| `batchPause` and `followingPause` | They fall under `evaluate`, which took 1 to 2 ms before an archive, a link and packaging. So they are on no such hop. |
| a large fact ahead of small ones | Results are small, and a large fact already goes in parts that others pass. |
| one costly function on the hosts | There is none. In their profiles the cells' loops are a quarter, the ledger's a twelfth, and most of the rest is gRPC and wake-ups. |
| the leader's host | It lost 11% of its time, the least of the five. So giving the lead to another would have gained nothing, and was not built. |

That leaves the messages: the lease, the report, the fact, the append, its acknowledgement, the news of the commit, the answer and the next want. Each wakes several threads on machines that lose a fifth of their time. So the way to gain is to send fewer in a row.

## Options

| option | saves | verdict |
| --- | --- | --- |
| Keep the cells on the leader | two messages | No. That leader used 5 of 8 cores at 4 builds a second, and recorded no sooner. |
| Let an owner take results from its own copy of the ledger | one | No. Each evaluator would match every result against its wants, and answers would have two ways. |
| Let urgent results skip the commit's turn | under 1 ms a hop | No. So many are urgent that the commits would only rise from 200 to 300 a second. |
| Every voter tells every host of its sync | two, or one in any other group | No. Messages grow with the square of the group. |
| **The leader tells a host when its own sync has ended** | two | Chosen. With the host's own disk, that is a majority of three. |

[An earlier look](recording-a-result.md#what-we-did-not-build) put the last aside, since the rules for old disks assume that only a leader decides a commit. They need less than that. In the model of `test/spin`, an append, its acknowledgement and the commit are already one step.
What that model lacks is a message from a leader that has since restarted. On an old disk, that leader could help to elect a scheduler that lacks the entry. So the word names the leader's start, and counts only while the host has heard of no later one.
What a client is told still passes the leader's barrier. The model was not changed.

A non-voter that had once stood in as a host kept that job for good, and one had three of the seven cells in that Day. Cells now go back to voters while the farm is idle.

## Figures

`load chain --steps 100`, with three voters, two non-voters and two cells, behind a proxy that delays every connection. Three runs each, in ms a hop, on 8 cores:

| round trip | before | after |
| --- | --- | --- |
| 20 ms | 127; 126; 126 | 109; 107; 136 |
| 2 ms | 28; 34; 41 | 31; 28; 24 |

Another load began on those cores during the run of 136, and the second row is mostly the noise of a shared machine. So we claim the round trip and no more. On the farm that should be 20 to 35 ms of a chain.

It costs nothing that we found: a host and the leader exchange three messages for a commit, where they had four. The storm of random faults, with every scheduler a host and changing members, ran for 120 seeds. It demands that all that any node has applied lasts.

## What is left

Configure and packaging took 77 and 68 ms, where the other hops took 30 to 41. The ledger treats all alike, so the difference should be on their builders. `load` now prints `messages`, which end when the leader has the result, apart from `record`.
