# A drain counted a copy that might not be on the disk

**How it showed.** In a cluster's first period, a node was killed and started on a full disk, so it could not [write its pack's end again](stamps-on-a-full-disk.md). A draining node counted that copy as one of the two that stay, and said that it was done. Repair counted it too.

**Found by.** A reading of that fix, and then a test.

**Cause.** Such copies were hidden only from questions about a stamp. A census in period 0 looked like a reader's question.

**Fix.** They count only for a question that has neither stamps nor a wish for a receipt. A census always sends its stamps, even those of 0. `TestADrainCountsNoCopyThatMayNotBeOnTheDisk` shows it.

**Cost.** Such a drain waits until that node has room.

**A wrong guess.** The test's first form closed the store, which records the last sync, so there was no such copy.
