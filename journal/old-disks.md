# Disks that may be old, without timeouts

[internal/ledger/rejoin/doc.go](../docs/ledger.md) has the protocol. It replaces the one in [ledger-rejoin.md](ledger-rejoin.md), and keeps its fence and its [lists of members](membership.md).

## The problem

Scripts on real processes forked the ledger of f08a7e6 in three ways, and stopped it in a fourth.

1. Machine 3 is cut off. Machine 2 loses its disks, and starts beside machine 3. After 30 s a blank witness counted, so a stale witness and a blank one vouched for an empty scheduler.
2. The same, after machine 3 had been replaced. Two leaders then accepted builds.
3. A backup was restored onto one scheduler of a running cluster. Its term, 2^48, beat the real ledger.
4. With two cache nodes and one scheduler down, a plain restart never led again.

The root of 1, 2 and 4 was one decision: every start was treated alike. One rule then had to be strict enough for an empty disk and lenient enough
for a restart, and timeouts were the compromise. It failed on both sides.

## Options

None but the chosen one was built. The model below tried three weaker forms of it.

| option | |
| --- | --- |
| Longer timeouts, or none | The first mends nothing. The second turns fault 4 into the rule. |
| An empty disk rejoins under a new Raft id | It is safe, but each wipe costs three changes of members, and those need the witnesses. It does nothing for the witnesses' own disks. |
| Recovery as in Viewstamped Replication: ask a majority of the others | With five schedulers a forgotten vote can still be on its way to a candidate that none of the three has heard of. Curing that takes a vector of incarnations in every vote. |
| Four witnesses, three to write and three to read | Most clusters have three cache nodes. The arithmetic survives as "one more than a majority, unless refilled". |
| **Tell signs from no signs, and rejoin by a commit** | Chosen. |

**A commit is the proof.** The leader adds an entry after it hears of the new start, and waits until the others have committed it. Any candidate that
holds a forgotten vote now lacks that entry, and every majority contains a node that has it. A read index would not do, since it leaves nothing in the logs. The same
ticket refills a witness. It also ends an old cost: restarting a scheduler of five beside a dead one no longer deposes the leader.

**Witnesses are now only for rollbacks without a sign.** A disk in doubt never votes, so Raft's own argument covers empty disks. That is why a leader may
tell of a build's end after 10 s without witnesses, and why a plain restart may go on after 50 s.

**The signs** are the inode and birth time of one file, a mark in `/dev/shm` (the code's *bookmark*), and what peers saw. The mark is `(term, index)`, not a count of writes, since a
checkpoint replaces the store and its count. A matching mark could also prove a disk *new*, and spare the 50 s after a restart of processes. We use it only
to accuse: the node may have run on another machine in between.

**A first start is no special case.** It is "every node answers, and all are in doubt", which also starts a cluster whose directories were all copied. The price is
that a new cluster needs all of its machines, and a lone scheduler that loses its disk needs an operator.

**A restore** into the cluster that made the backup is refused by name. Earlier backups carry no name, so a restored log is also in doubt, and counts for nothing beside a ledger.

**A directory of another cluster** was at first refused. That broke the documented way to replace a leaked signing key, which takes every disk along to new credentials.
Now it is in doubt, and remembers where it came from. It is given up if it meets a ledger that came from elsewhere.

## What it costs

Seconds from the start of the processes (or from the kill) to an accepted and finished build. Three schedulers and three cache nodes in network namespaces, on a busy machine, both
programs at the same time, five runs each. Other changes lie between the two programs too.

| | f08a7e6 | now |
| --- | --- | --- |
| the leader is killed | 0.07 to 0.13 | 0.04 to 0.19 |
| all schedulers restart | 0.12 to 0.13 | 0.12 to 0.27 |
| all nodes restart | 0.12 to 0.17 | 0.17 to 0.22 |
| all but one cache node | 0.62 to 0.72 | 0.62 to 0.63 |
| two schedulers restart, the third is down | 0.97 to 1.12 | 0.87 to 1.17 |
| the same, and a cache node is down | 2.88 to 3.09 | 0.92 to 1.18 |

One case is slower by design. If two machines of three both lose power and the third stays away, no witness has been refilled since its start, and the cluster waits the 50 s.
It used to wait 2.5 s, and that was the gap through which an old machine and a stale one could fork.

## The model

`test/spin/ledger.pml` has no channels. A step is an exchange between two nodes, in any order, which covers every partition. The first version had 378,470 states for three schedulers
and one lost disk, and did not finish for five within 40 s. Sorting the nodes that are alike after each step, and letting only a leader with a commit call witnesses, left 10,497 and 334,788.

Each run starts from a healthy cluster. Unless the row says otherwise it allows one more election, one write, and one witness that loses its disk or is rolled back. "Lost" is a disk with a sign.

| schedulers | members | schedulers' faults | states, with no fork |
| --- | --- | --- | --- |
| 3 | | 1 lost; 2 elections | 109,886 |
| 3 | | 1 unseen; 2 elections | 1,797,771 |
| 3 | | 1 lost and 1 unseen in turn; 2 writes | 3,061,209 |
| 3 | | 1 unseen, 1 restart | 2,738,925 |
| 3 | one is replaced | 1 lost | 9,203,607 |
| 3 | one is replaced while cut off | 1 lost afterwards; 2 elections | 4,178,972 |
| 3 | one is replaced | 1 unseen; no witness's | 4,815,540 |
| 3 | a witness is replaced | 1 lost | 2,975,872 |
| 3 | a witness is replaced | 1 unseen | 24,204,246 |
| 3 | two are added | 2 lost; no witness's | 15,604,363 |
| 5 | | 2 lost | 334,788 |
| 5 | | 2 lost; 2 elections; no witness's | 1,374,725 |
| 5 | | 1 lost, 1 unseen | 5,057,574 |
| 5 | | 2 unseen | 20,503,523 |
| 5 | two are removed | 2 lost; no witness's | 9,954,051 |
| 5 | two are removed | 1 unseen; no witness's | 16,777,858 |
| 5 | two are removed | 1 lost | 30,525,878 |
| 5 | one is replaced | 1 lost; no witness's | 44,645,193 |

The bounds are small, and no run has everything at once. With the rules of f08a7e6 the model finds fault 1 after 13,818 states (941,754 with five schedulers), and fault 2 after 1,294,428.
It also finds a fork if the ticket, the fence, or the extra witness is taken away.

It found two faults in the new design, after the code had passed its scenarios:

- **Half of four witnesses.** I read `n - n/2` witnesses, which meets every majority of the same list. It misses a majority of the next list, which has three. Now a majority is read.
- **A term below the witnesses'.** With two empty disks and a list that shrank from five to four, a node joined in a deposed leader's term, and acknowledged its entry. That is just beyond the bounds,
  but cheap to close: a node joins in no term before that of an entry which a witness has told of. The model now also keeps lost disks a minority of each new list.

## Why 100,000 seeds missed the forks

The forks need three things in a row, and the storms could draw none of them.

1. **Time.** A storm's faults ended after 2 to 7 s, and the timeout that let a blank witness vouch was 30 s. It only ever fired after the network had healed, when it did no harm.
   The storms had even *asked* for that timeout: it was added to cure a stall that they found.
2. **A cut that moves.** A partition was ended by healing every link. The stale side then caught up within milliseconds, so it was never still stale when a wiped node joined it.
3. **Machines.** Schedulers and cache nodes were struck one by one. The fork needs a stale scheduler with a stale witness, and an empty one with an empty witness.

The checker was sound: it reports the fork as soon as one happens. More seeds of the same distribution could not have helped.

`TestStormsOfMovingPartitions` draws those three on purpose. Copied into f08a7e6, it fails in 20 of 1,000 seeds, first at seed 8. Five planted bugs are each caught within 600 seeds.
My first mix of draws missed two of them in 1,500 seeds, since half of its cuts were too short or leaked. A sixth, which lets all the schedulers of an old list do without witnesses,
needs two replaced machines and a third wiped. No storm caught it in 1,500 seeds, so it has a scenario in the replica's tests instead.

The new storm also found a stall in the new design, in 1 of 2,000 seeds. A copied disk held an entry that nobody else had. The intact schedulers took it for their position, and the copy had
no vote, so nobody could lead. A node that is held back by its position now goes on to the witnesses.

Seeds 10,000 to 15,999 then broke no rule, through 6,231 replacements of machines. A seed costs 73 ms of processor time, and one of the ordinary storm 31 ms.

## Six forks in 102,000 seeds

| seeds | cause | mended in |
| --- | --- | --- |
| 1121690, 1220445 | Two machines had been replaced, and then every founder lost its disks. Two schedulers were empty and one was an old copy. "All are in doubt" took that for a first start, and the copy led. | The product. Empty logs beside a ledger are neither a first start nor a move, and wait for a leader or an operator. |
| 1051904, 1170871 | The same, with three empty logs. One scheduler had a witness's word of the ledger on its disk. That held back only itself, and the other two elected. | The product. Its standing now tells the others, and none of them starts. |
| 1121146 | A scheduler lost power, started, and was overwritten before it had joined. The mark was only written with the log, so there was none. | The product. Schedulers and witnesses write the mark as they start. |
| 1111922 | A scheduler lost power, and was overwritten before it started again. No sign was left, and all who knew better were cut off for 50 s. That is the one case. | The storm, which took every overwriting for one with a sign. In a long storm it now copies the backup instead, if the machine has no mark. |

Reading for these showed one more hole, which no seed had hit. A founder that was let in by "all are in doubt" kept its vote when it then learnt of a later list. Now it must join again.

We first meant to leave a mark for a disk in doubt too. That would accuse the right disk of a node that was once started before its disk was mounted.

## A real failing device

One node of a running cluster had its data on ext4, on a loop device. Writes were made to fail by filling the file system under the device, and later reads by cutting the device short. Each ran once.

| node | writes fail | reads fail too |
| --- | --- | --- |
| the leader | It exits with 1 and names the I/O error. Another leads. | The same, at its next write. |
| a cache node | It runs on, and reports a full disk. | It runs on, and drops the blobs that it cannot read. |

ext4 had turned read-only each time, so a restart exited with 1 until the file system was checked and mounted again. The node then became synced unaided.
No build failed, and all 66 were known afterwards, with the right bytes. In the scheduler's run, that was with the mended one leading.

## Left open

- Founders with no trace of the ledger took that for a first start. [founding.md](founding.md) closes this.
- When two histories meet, the one with the later term goes on. That is usually the unchecked one, even if the other has more builds. No command reads a kept store.
