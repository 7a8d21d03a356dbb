# A ledger is founded once

[`ledger/rejoin`](../internal/ledger/rejoin/doc.go) has the rules. This closes the gap that [old-disks.md](old-disks.md) left open. The permit has since [left the nodes' files](bugs/single-permit.md).

## The problem

Seed 2134027 of `TestStormsOfMovingPartitions` broke promise 2 at 005dc80. Two of three machines had been replaced. Then all the first schedulers and cache nodes started on empty disks, out of reach of the later members.
"Every node answers, and all are in doubt" was the rule for a first start, so they founded a second ledger, in term 1 like the first. Its entries had the terms and indexes of the real ones.
The founder that was still a member applied the real log on top of them. It ended synced and with no alarm, with 18 of 32 trace entries.

There are two faults in that. Nothing on an empty disk can tell a new cluster from one that has gone on elsewhere, so the answer must be kept somewhere else. And Raft knows an entry only by its term and index.

## Options

| option | |
| --- | --- |
| An empty scheduler whose machine still has its mark tells its peers | Tried before 005dc80. The seed failed as before, since a loss of power erases the mark. |
| A command that founds the cluster, as in CockroachDB | Not built. It is the safest, but a cluster set up by the existing manual would never start. |
| A permit in a file beside the node's | Not built. People copy one file to each machine, and would leave it behind. |
| **A permit in the node's own file** | Chosen. The node already rewrites that file to renew its credential. |
| A random first term, and no more | The existing check would notice the fork, but the later term wins, and that is the second ledger half of the time. The model finds this (`NO_IDENTITY`). |
| An identity as a fact in the log | Not built. Entries before that fact could still be mixed, and so could a log that holds it unapplied. |
| **The random first term is the identity** | Chosen. Logs of different ledgers then differ from their first entry, so Raft itself replaces what is not applied. Only what is applied needs a new rule. |

**When the permit is spent.** Before the first vote would be too early: a crash between the vote and the first entry would leave a cluster that cannot start.
It is spent when the disk leaves doubt, before the first acknowledgement. So any commit has spent most permits, and founding needs all of them.
A test cuts the power at each message of a founding, with three and with five schedulers.

**Copies need a permit too.** A copy of all the founders' disks has the real identity, so nothing else would stop it. The price is that a cluster which is moved whole by copying needs `overrule`.
`quarry up` holds every disk of its cluster, so it gives a permit for that, which is no good for an empty disk.
The permits replace the three rules that guessed from the logs whether there had been a ledger.

**Which ledger goes on** is decided by the list of members and not by terms. A witness needs the identity too, or its record of the second ledger's higher term would stop the real one for good.

**Earlier stores need no migration.** Their identity is unknown, which differs from none. Their files have no permit, so they cannot be founded again.

## Wrong guesses

- Each founder first drew its own first term. I took the slower first election (7 ticks) for their disagreement, and had them derive one term from their incarnations. It then took 9.
  The cause was that a node which sees its term change waits for the election that it supposes. A first term no longer counts as one.
- The model first reported a mix of two logs where they only shared a term, at different indexes. The assertion was wrong.

## Checks

With real processes in network namespaces, two machines of three were replaced, and all six first nodes started on empty disks behind a cut.
With the files that they had run on, they accepted nothing (one run). With their first files put back they founded a second ledger, which accepted a build (two runs).
After the heal the remaining founder kept that ledger as a fork, `status` raised the alarm, and every leader knew the real cluster's 12 builds.

`quarry up` was killed at seven moments from 0.02 to 0.3 s after its start, and came up unaided each time. None of those fell between two permits.

The model has two new starting points: before the first leader (`FOUNDING`), where every disk may be lost at once, and after two machines were replaced (`CHANGE=5`).
It also has the forked follower of [hung-storms.md](hung-storms.md), and the founder that loses its vote under a later list. It checks safety only, so it cannot find that hang.

| run | states | |
| --- | --- | --- |
| founding, 3 schedulers, 2 elections, a restart, a lost disk of each kind | 694,516 | no fork |
| founding, 5 schedulers, 2 elections | 106,685 | no fork |
| two replaced, and the last founder loses its disk | 1,056,301 | no fork |
| the same, with first files | 2,712,798 | no mix, and nothing of the second ledger under the new list |
| the same, with 2 elections and no write | 4,223,223 | the same |
| no permits, as in 005dc80 | 11,732 | a fork |
| one first term, as in 005dc80 | 10,620 | a mix |
| random terms, and no identity | 647,080 | the second ledger wins |
| a founder in doubt keeps its vote | 231,375 | a fork |

Every run of [the earlier table](old-disks.md#the-model) was repeated on this model, and none forks. The rules of f08a7e6 still do, after the same numbers of states.

## Left open

- First files that are put back on all the first machines, with empty disks, still found a second ledger. Builds that it accepts are in the fork that is kept, and must be submitted again.
  `update-files` and the commands that change members take the permit out of the files in the cluster's directory.
- A scheduler that cannot write its file keeps its permit, and says so in its log.
- If someone changes the second ledger's members more often than the first's, the first gives way. It is kept, with the alarm.
- The identity has 31 random bits.
