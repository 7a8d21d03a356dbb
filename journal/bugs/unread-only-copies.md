# A node that could not read its only copies was removed, and they were lost

**How it showed.** One cache node lost its disk, and another's gave errors until it was mounted again. The first soon showed as synced without the blobs that only those two had, and `cat` called them missing. `remove` of the second, without `--force`, succeeded at once.

**Found by.** A tester of operations.

**Cause.** A copy that cannot be read left the node's log, though [its bytes may be good](unopenable-copies.md). Its peers' first scans and its own drain went by that log.

**Fix.** Those two now see such a copy. A peer is not intact, and a drain not done, until the blob has been copied from somewhere. Later scans still pass over it.

**Tests.** `TestADrainWaitsForAnOnlyCopyThatCannotBeReadForNow` and `TestANodeIsNotIntactWithoutAPeersOnlyCopyThatCannotBeRead`.

**Cost.** One more field in a request for a log. While a node cannot read a blob that no other has, peers that start are not synced, and changes of the cache nodes wait, even with `--force`. That lasts until the disk is mended, the blob is written again or expires, or the node is stopped and removed by force.
A node that restarts on such a disk knows only the blobs that it can still list.

## `cat` called such a blob missing

Meanwhile every node answered that it lacked the blob, so `cat` and `get` exited with 1 and not 69.

**Fix.** A node gives a reader -2 as the size of such a copy, which older clients take for none. Before `cat`, `get` or `-o` calls a blob missing, it asks once more, and exits with 69 if a node says that.
A build still makes the blob again, and loses no byte by that. An error from the node was rejected: on a lone node, one bad sector would have failed every build that needs the blob.

**Tests.** `TestAnOnlyCopyThatCannotBeReadIsNotCalledMissing` and `TestABlobThatMayComeBackIsUnavailableAndNotMissing`.

**Cost.** One more round of questions for a blob that is missing. It is not measured.
