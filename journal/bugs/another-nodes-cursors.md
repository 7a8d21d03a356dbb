# A cache node on another node's disk said `synced` without its share

**How it showed.** Five cache nodes held 401 blobs. One lost its disk, and was started on a copy of a peer's directory. It was `synced` at once, and never fetched the 114 blobs that it owned and that peer did not.
After the same was done to two more nodes, each time with all five `synced`, 30 blobs had no copy. Two disks that change places carry the same wrong cursors.

**Found by.** Reading the lister, and then a running cluster with a count of the copies on its disks.

**Cause.** A [stored cursor](../repair-by-cursors.md) names a share: a node and a table. The lister skipped to a cursor if the table was the asker's, whichever node it named.

**Fix.** It skips only to the asker's own. Another node's cursor is still true of the disk, so it still keeps those blobs out of the pages. `TestAPageHasOnlyWhatItsReaderHasAUseFor` has the case.

**Rejected.** Refusing another node's directory: a restore may deal old disks to any node, and a copy is a fair way to seed one.

**Beside it.** A checkpoint read the cursors before it waited for its turn. If copies were shed meanwhile, it lacked them and still claimed the old share.
A crash then, and a return to the old members, would have left them unfetched. It now reads both at one moment. Only `TestACheckpointWithoutAShedCopyHasTheNoteThatGaveItUp` has shown this.
