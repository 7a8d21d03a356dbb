# `update-files` could undo a renewal

**How it showed.** `update-files` read a node's file, the node wrote its renewed credential, and `update-files` wrote the old one back. The node then took the file for another's, and stored no later renewal.

**Found by.** A tester of operating a cluster, by reading.

**Cause.** Edits took turns only within one process, and `update-files` took no turn at all.

**Fix.** Both lock the file from reading it until they have replaced it. `TestAnUpdateAndARenewalKeepEachOthersChange` shows it.

**Cost.** The file system must have `flock`. A process that is paused in an edit makes others fail after a minute. An editor takes no such lock.
