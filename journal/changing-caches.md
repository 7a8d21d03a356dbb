# Changing cache nodes and builders

**Problem.** Cache nodes must come and go under load, dead ones too, while promise 1 holds at every moment. Clients, builders
and uploads under way may have any older list.

## A drain is a wipe, announced

The argument for a wiped node already had the right shape: first a fact after which the old receipts are refused, then a scan of
every log, which therefore finds all that was ever accepted. A drain reuses it. The fact marks the node as leaving, placement drops
it, and every other node reads every log again. No new code moves bytes, and a dead node needs no case of its own. Having the
leaver push its blobs was rejected for that reason: it is a second mover, and does nothing for a dead node.

The price is a full scan by every node at each change, with a census of the blobs that it does not own. It was not measured on a
large cache. Revisions that leave the cache nodes as they are cause none.

| before a node goes | or else |
| --- | --- |
| Every serving node has scanned every peer under this revision. | A dead node's blobs are left with one copy. |
| If it is up, it has itself found two copies of each blob elsewhere. | The others pass over a leaver that they cannot reach, and it may have the only copy. |
| If it is dead, no other node is dead, or has restarted and is not yet synced. | The two may have shared a blob. |
| At least three witnesses would remain. | The next loss can keep the schedulers from starting. |

The third row came late. No node can become synced while a peer is dead, so "wait until all are synced" blocks the commonest use, the
replacement of a dead node, and my first version asked nothing there. That lets a node that is merely cut off be removed just after its
twin was wiped. The ledger now counts each node's starts: a newcomer in its first had nothing to lose, and any other case needs `--force`.

The last row I did not foresee. The simulator found it in one of 1,500 storms: the removal overtook the promotion of the new
witness, two were left, and one was lost.

## A wiped node that recovers from the leaver

Two of 102,000 storms of moving partitions, seeds 1161934 and 1190177, removed a node and left a blob on one disk. The blob was on the leaver and on a twin,
which lost its disk. The others could not reach the leaver, read the twin's log without the blob, and settled. The cut then moved: the twin alone
reached the leaver, copied the blob and became intact. To the leader, the leaver was dead, all had settled and nobody was in doubt.
Each statement was true, but of a different time. The owners would have caught up, unless the twin was lost first.

- A node now reports which peers were not intact when it last read their logs. A dead node stays until no serving node names one that has restarted.
- A census no longer counts a draining node's copy. A wiped stand-in could otherwise become intact on the strength of the leaver and one other.
  No storm showed this. It came from writing out the argument for the first point, and a scenario then reproduced it.

Making `Settled` itself wait for intact peers needs no new field. But `--force` could then not pass over it, and two newcomers beside a dead node,
neither of which becomes intact, would block its removal. Only the ledger knows who is a newcomer, so the leader judges.

## Two that leave together

One storm in about 170,000 drained a wiped node and its silent twin. The wiped one had nothing to hand over, so it was removed, and then a blob was on the twin's disk alone
with no node counting as lost. The guard for dead nodes looked only at the node that was going. A dead draining node must now go before any live one, and so it meets that guard.

## Old lists

A writer needs nothing for safety, since the ledger judges its receipts. For progress, a round that has met a failure starts again once
there is a newer list. One that is going well is left alone, since it may be sending 64 GiB. A cluster that grows from one node
has a hole of its own, a writer for whom one copy is a quorum, so the ledger refuses a lone receipt.

A reader can be wrong: every node that it knows says no, and the blob is on two that it has not heard of.

| option | |
| --- | --- |
| Nodes put their revision in each no. | A node that was removed while down, or is cut off from the schedulers, has an old revision too. |
| Wait for the list before the first read. | A round trip in series for every command, and still a race with the next change. |
| **After the last no, ask the leader.** | Hits cost nothing. A scheduler asks its own ledger. |

So `quarry cat` of a digest that is not there needs a leader, and exits with 69 without one.

A node with an empty disk and an old file has the reader's problem: it could be synced against the wrong peers. Probes carry the ledger's
revision, and it does not count as recorded until it has that list.

## Surplus copies

I planned for former owners to delete a blob once all its owners had it. That races with a reader, who asks the new owners before
they copy and the old after they delete, and with a drain that has just counted the copy. Retention makes it needless: only owners are
asked to keep a blob, so other copies age out.

One machine under other load, 552 MiB in use (8 files of 64 MiB and 5,120 of 8 KiB), a retention of 10 s, one run:

| | MiB on each node | total (1,656 is three copies) |
| --- | --- | --- |
| three nodes | 553, 553, 553 | 1,659 |
| three more, each added in 0.6 to 0.8 s | 554, 554, 554, 479, 409, 277 | 2,827 |
| 30 s later | 214, 343, 151, 343, 348, 281 | 1,680 |

Draining the first then took 0.6 s.

## Builders

A drain is a flag in the builder's row in the ledger, so a new leader has it before the builder connects. Removal tells the process to
exit and then deletes the row. A tombstone would have to tell that process from a later one of the same name, and would stay for ever.

SIGTERM stays prompt, because `quarry up` must stop at once and a builder is always safe to kill. A service manager needs the opposite,
and has no admin's credential for `drain`, which would also outlast the restart. So SIGUSR1 is a drain of one process. The leader ends it,
since only the leader knows that no lease is on its way; without a leader the builder goes after 2 s without work.

## Checks

Three nodes are replaced during each of 3,000 simulated storms: 31,498 changes and 19,851 faults break no rule. A bug planted in each
of the first three rows above is caught by a scenario. Of 1,500 storms with collection as well, 3 pass the two minutes allowed for builds
to end, as do 14 of 3,000 with no change of members. In the two that I traced, a node was dead, the others had restarted, and each read of a
collected blob waited its 5 s of doubt. [retention.md](retention.md) and [cache-replication.md](cache-replication.md) have the cures.
