# Zones

**Problem.** The cluster bore the loss of one cache node. With 4 of 12 lost, 1.7% of the confirmed blobs were gone. With the same four cut off, 30 of 33 builds
waited for the heal. With the first 3 of 9 lost, nothing was accepted, since the witnesses were the first five. And a cluster that has data must be able to gain zones while it runs.

All times here are single runs on three busy cores. Trust the counts.

## Invariants

A *failure domain* is a node, or a zone. The old arguments hold with "two domains" for "two nodes", so the code has one rule and a table that maps nodes to domains.

1. Under a list that is *zoned* (every cache node has a zone, and three zones serve), a write, a stamp or a mark needs yeses from two zones.
2. Under a list that is *spread*, every durable blob is in two zones, or a node that counts as lost owes it.
3. Only under a spread list does anybody conclude something from the word of all outside one zone: that a blob is missing, that a node is synced, or that a dead node can go.
4. A list becomes spread only after every node has copied its share from every peer's log, each read after that peer had the zones, and while it was intact.
5. A revision that changes a cache node's zone, or leaves fewer than three, is not spread.

So writers get stricter first, and readers more lenient last. A founding list is not spread either, since a restore brings content of any layout. The leader marks it about a second after the start.

## A writer with an old list

It takes two nodes of one zone for a quorum. If it does so after the scan, invariant 2 is false.

| option | outcome |
| --- | --- |
| The ledger demands receipts of two zones | Kept, but not enough. A fact has one receipt a node for all its blobs, so one blob can be in a single zone while the receipts span three. |
| Each receipt carries the writer's revision | Not built. Stamps and marks never reach the ledger. |
| Lists get a number that rises with each change of zones | Not built. A founding list under a new key starts from 0 again, and a file that was edited by hand passes. |
| **The node names its own zone in each receipt, after storing, and the writer drops a receipt that differs from its list** | Chosen. It covers all three, and needs no new state. |

The price: a user whose file predates the zones sends the first batch again, if the scheduler's list has not arrived by then.

## Placement, and the groups to come

Each blob's nodes are ordered by the same scores as before, and then by their rank within their zone. So the first three are in three zones, and stand-ins follow in the same pattern.

| option | copies that move when 12 nodes gain three zones | later, for placement groups |
| --- | --- | --- |
| **The same scores, interleaved by zone** | 25%, which is the least possible | all, once |
| Zoned lists score a group, such as 12 bits of the digest, from now on | about 75% (worked out) | none for zoned clusters; all for the others |

The second needs 1.75 times the disk for two retention times just to gain zones, and gives two placements to keep. So groups should change only `Table.score`, to hash a blob's group in place of its digest.
Nothing else looks at the digest: zones, absence and quorums work on the order. Data then move wholesale once, for groups, and never for zones.
That move is safe by the argument for a drain, since no proof rests on where a blob is, only on who says that it has it. But nodes and clients must agree on the score, or reads are slow: make it a field of the list.

With three zones each holds a full copy, however few its nodes. Weights were left out. A reader asks the owner in its own zone first. That may be the third owner, which lacks a blob for up to two seconds, at the cost of one near round trip.

## Witnesses

My first plan kept five, dealt 2, 2, 1. Writing the storm that replaces nodes showed the flaw: without one of a pair it is 2, 1, 1, and one zone has half. Adding first gives 3, 2, 1, which is no better.
**Six, two in each zone,** bear the same two losses, and any one can go. Where zones are too small for five, each has one, so four nodes in three zones have three witnesses.
The leader gets there one witness at a time, by the steps that a drain and a promotion already made.
A draining witness is dropped as the drain begins. When it stayed to the end, its zone had half of the witnesses all that time, if another zone had only one node.

Two witnesses can now lose their disks together. Spin, with five witnesses, which is as many as the model's fields hold:

| run | states | result |
| --- | --- | --- |
| two lost, of which one may show no sign, and a scheduler's disk | 122,682 | no fork |
| the same, with a scheduler rolled back unseen | 2,624,022 | no fork |
| both witnesses and the scheduler rolled back unseen | | forks |
| one of four dropped, then one added; with losses | 2,627,074 | no fork |

The fork needs a whole zone restored from images with no sign, while every node that knows better is out of reach. That is the one exception which the manual has.

## Removing a lost zone

Each dead node's removal waited for the other dead ones, and then needed `--force`. Under a spread list, nodes of the leaver's own zone were never the only other holder, so they are passed over.
That holds only while all leavers are in that zone: with a second leaver elsewhere, a blob may be on just it and an unreachable node of the first zone. The node whose drain ends the third zone also ends invariant 2, so it lets the dead of its zone go first.
At first it waited for every other drain. That was a deadlock whenever one of those waited for it, as when a zone dies during a drain elsewhere.

## Several silent nodes

With nodes of two domains silent, no miss can be proved. A build could already presume a miss with one silent node, and rerun tentatively. It now may with several, after 4 s without an answer, and if two domains answer, so that the result can be stored.

- Such a build never resigns itself to a rerun that counts. Otherwise a cut of 75 s would fail a step with a random result as `nondeterministic`, where it used to wait. It waits three minutes at most, which is longer than the five attempts of 30 s that it had.
- A builder presumes only while the leader says that it sees several dead nodes too. A builder with a bad link would otherwise report inputs as missing, and use up the build's recoveries in about a minute.
- That word first came with the lease. A step that was leased in the 3 s before the leader knew would then hold its slot for 30 s, and prefetches never had it. It now comes with every message.

With 4 of 9 nodes paused for 75 s, no zones and one slot: an unrelated build ended after 6.4 s, one whose input could be made again after 23.5 s, and one whose input was random 0.8 s after the heal, with no conflict.
The 23.5 s are several rounds that each wait 4 s for slow nodes. A zone does not pay that, since it gives way as one node.

## Dead nodes

After `repair_after` the leader marks a dead node as *absent*. That moves it to the end of each blob's line, within its zone, and changes nothing else. Reads still ask it, and its silence still counts as a domain's.
So no argument had to change. Draining it unasked was rejected, because a drain voids receipts and ends in a node whose copies count for nothing.
Its share stays in its zone, or a drain could leave all three owners in one. A zone of three that is down as a whole is therefore not copied again, which would take half as much disk again in the other two.
Nothing is handed over while more than a third of the nodes are dead, or more than half of that zone.
The second bound came from a test on real nodes. A whole zone was absent, one node came back 12 s before the others, owned every blob, and went from 78 to 190 MB of its 200.

**Surplus copies** came from the first scan under a new list, in which every node took each blob that had fewer than two holders. Only a node that is making good its own loss needs that: a drain waits for all owners anyway.
With two of nine dead in the simulator, blobs ended with 3 to 6 copies, and now with exactly 3. A change of members also no longer costs a census of every blob by every node.

Surplus copies are still not deleted before they age out. The store has no record for a deletion, so a restart would bring them back, and [the races](changing-caches.md#surplus-copies) with readers and drains remain.

## Checks

| what | result |
| --- | --- |
| `TestStormsOfZones` | 1,500 seeds, and 1,500 more on the last code; 3,000 with absent nodes: no rule broken |
| seven bugs planted in the rules of zones | all caught, three of them by storms within 33 seeds |
| `chaos run --zones 3 --caches 9`, the five zone faults, 8 minutes | 19 faults, 1,426 builds, no violation, slowest command 5 s |
| `chaos run --zones 3 --caches 6 --retention 2m`, every kind of fault, 14 minutes | 239 faults, 944 builds, nothing lost, but it fails with 9 complaints: see below |
| the last release's data on 9 nodes gain zones, then the first three nodes and a scheduler are lost | all 2,001 files fetched; 12 of 12 builds in 0.1 s each |
| the leader's zone of 12 cache nodes is paused, with a build each second | 33 of 33 succeed; the first three take 2.8, 1.8 and 0.8 s, the rest the usual 0.1 s |

Eight of those complaints were a listing that left out collected outputs, which is [mended](bugs/listed-but-not-kept.md). The ninth is the judge's own: a fault had submitted a build with `--detach`, the leader's log shows that it succeeded,
and it was rightly forgotten before anybody asked. The judge still calls that "never ended". The run was not repeated.
