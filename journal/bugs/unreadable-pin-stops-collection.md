# A pinned directory that the bucket could not read stopped collection

**How it showed.** The server listed the only copy of a pinned directory, and failed each read of it. Nothing was collected any more. `pins` and `status` named the pin, and nothing was lost.

**Found by.** A tester of the core.

**Cause.** Unreadable is not gone, and nobody can say what lies below that directory. So the horizon stayed at the pin's last renewal, and a bucket was collected only up to one horizon.

**Fix.** A renewal leaves each of a pin's blobs in a folder from the period before its start to that of its end. The leader notes the period in which it first sees each renewal in the ledger, which is no earlier than that end.
If it cannot name a pin's blobs, it tells the collecting node to leave those folders whole, and all else goes. That begins with protocol 11, since a node of 0.10 would pass over the list.

**Rejected.** A fixed number of folders after the renewal's start. The renewal of a large pin can take any time.

**Tests.** `TestAPinnedDirectoryThatCannotBeReadHoldsUpNoLaterContent` and `TestAPinKeepsEachFolderThatItsRenewalMayHaveWritten`. The first now waits for periods to pass in place of three seconds, and also reads the file below the directory at its end.

**Cost.** A new leader sees the renewal later, so each failover keeps the folders of one more retention time until the pin is mended.

**Limit.** This covers pins of stored content that are not lost. A build's pin is named by its stored list, so no directory holds it up. If that list itself cannot be read, collection still waits, because a build's content can come after a renewal.

**Marked.** `TestAPinnedBuildWhoseListCannotBeReadHoldsUpNoLaterContent` shows that.
