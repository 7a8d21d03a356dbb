# A restored directory was `synced` while it had an only copy

**How it showed.** A cache node started on a restored directory. For up to 5 s all nodes were `synced`. Emptying that disk then lost a kept build's 20 files. 0.8 does that too.

**Found by.** A tester of the operator's tools.

**Cause.** A synced node may lag 5 s behind a peer, which is safe only for blobs that are on two nodes.

**Fix.** Such a node follows its own log, as one that drains does, and is not synced until two nodes have each blob.

**Rejected.** Having peers forget their progress at a new log. They would stay synced until they first reached it.

**Cost.** One question to each peer about every blob, at each start within a retention time of the restore.

**Test.** `TestARestoredDirectoryIsNotSyncedWhileItHasAnOnlyCopy`.
