# A cache disk that was rolled back unseen lets an entry lapse for a silence

**How it shows.** An unreproducible output is on two nodes. One's disk is put back to an earlier image with no sign, and the other is silent for 60 s. The step runs again under a new identity, though the silent node has its output.

**Found by.** An audit of the journal, by reading.

**Cause.** The first node passes for [unharmed](lapse-beside-a-restart.md). That takes two faulty cache nodes at once.

**Fix, in part.** Each answer to a probe has the node's *tally*: the length of its log at its last checkpoint. Every scheduler tells the next incarnation the last that it heard. A node that started with less is harmed, until it has read all peers' logs.

**Cost.** Three numbers in a probe and its answer. A node says that it is unharmed only once it has been probed.

**Still open.** An image that lacks only what came after the last checkpoint, mostly 4 s, passes. So does any, if all schedulers have restarted meanwhile.

| way | why not |
| --- | --- |
| Count only intact nodes | A dead node and a plain restart then fail builds, which is the bug that *unharmed* cured. |
| Tell the log's present length | Marks lengthen it without a sync, so a plain loss of power would pass for a rollback. |
| Put a durable position in each receipt, and keep each node's latest in the ledger | This would work. Every result would then write a row for each of its cache nodes. It has not been built. |

**Tests.** `TestASchedulersTallyShowsADiskThatWasRolledBack`. `TestADiskThatWasRolledBackUnseenGivesNoGroundForALapse` is expected to fail.
