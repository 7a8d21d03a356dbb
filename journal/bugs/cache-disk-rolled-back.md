# A cache disk that was rolled back unseen lets an entry lapse for a silence

**How it shows.** An unreproducible output is on two nodes. One's disk is put back to an earlier image with no sign, and the other is silent for 60 s. The step runs again under a new identity, though the silent node has its output.

**Found by.** An audit of the journal, by reading.

**Cause.** The first node passes for [unharmed](lapse-beside-a-restart.md). It is open, and takes two faulty cache nodes at once.

| way | why not |
| --- | --- |
| Count only intact nodes | A dead node and a plain restart then fail builds, which is the bug that *unharmed* cured. |
| Note the node's last incarnation on its disk, and compare that with the ledger's | It misses an image from the same run, as in the test. |
| Put the log's position in each receipt, and keep each node's latest in the ledger | This would work. It changes receipts, facts and the ledger's state, and has not been built. |

None of them was tried in code.

**Test.** `TestADiskThatWasRolledBackUnseenGivesNoGroundForALapse` is expected to fail.
