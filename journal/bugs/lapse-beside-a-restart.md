# An unreproducible step failed beside a dead and a restarted cache node

**How it showed.** The output of a step with `"reproducible": false` had been collected. One cache node of three stayed down, and another had restarted. The next build failed with `cache_unavailable` after 60 s, which breaks promise 4.

**Found by.** The simulator, in one run of 20,864: seed 33050070 of `TestStormsOfTestsAndReleases`.

**Cause.** A [lapse](../unreproducible-steps.md) takes proof, and only an *intact* node's no counts for that. A node is intact once it has read every peer's log since it started, and a dead peer's is never read.
So the cache treated every restart as the possible loss of a disk, and one dead node and one restart as two losses.

| option | outcome |
| --- | --- |
| Lapse after any wait in vain. | Rejected. Beside an emptied disk, the silent node may well have the output, and it would lapse for a silence alone. |
| Let a restarted node become intact after a wait. | Rejected. Removals, drains and the shedding of copies rest on that too, and would delete data on a guess. |
| Remember each blob that was collected. | Rejected. It grows for ever, and the silent node's copy may have been stamped since. |
| **Tell a plain restart from a loss, and use that only for lapses and listings.** | Chosen. It is the rule that [schedulers' disks](../old-disks.md) have. |

**Fix.** A node is *unharmed* if it has been intact, and its disk has shown no sign of loss since. It notes that beside its cursors, in the index's checkpoint, before it counts as synced. So the note goes whenever the blobs do. These are the signs:

- The note is missing: the disk is empty, or a pack is gone, cut short, unreadable, or rotten in a part that was synced.
- The directory is a copy, or the node's witness has seen that it is an old one.
- The disk is [behind its receipts](cache-disk-rolled-back.md).
- The very blob that is asked for is known to be damaged. Other damage does not count, since a loss of power can tear a record, and that cannot be written off beside a dead peer.

The build still waits until the node has been silent for 60 s. If all nodes outside its failure domain are then intact or unharmed, and lack the output, the entry lapses.

**Tests.** `TestAnEntryLapsesBesideADeadNodeAndPlainRestarts` and `TestNoEntryLapsesBesideADeadNodeAndALostDisk` in the simulator, and `TestAnUnreproducibleStepRunsAgainBesideADeadNodeAndARestartedOne` on real nodes.

## The same beside a dead zone

Seed 41000522 of `TestStormsOfZones` had a rerun that differed, beside a dead zone and a restarted node. Beside one dead node, such a build ends as `nondeterministic` after 60 s. Here it waited three minutes and blamed the cache, as it does beyond the promise, because the rule counted silent nodes and not zones.
After its first wait a build now looks again, and treats one silent zone beside unharmed nodes like one silent node: `TestARerunThatDiffersIsFlaggedBesideADeadZone`.

## A false sign

In seed 42600099 of `TestStormsOfAbsentCaches`, a node lost its note by a mere loss of power. Collection had deleted a pack without syncing its directory, so the pack came back, and the checkpoint no longer fitted. That also made the start read every pack.
The directory is now synced before the pack is forgotten: `TestANoteOutlastsALossOfPowerAfterACollection`.
