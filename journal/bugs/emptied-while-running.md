# A node whose directory was emptied while it ran stayed `synced`

**How it showed.** The directories of three schedulers were emptied in turn while they ran, each time after `status` showed all as synced. A restart then found no ledger. With three cache nodes, a successful build's output was gone.

**Found by.** A tester of the core.

**Cause.** Writes to open files succeed when those have no name any more. A scheduler never looked, and a cache node went by its index in memory until a reader or the scrub came to each blob.

**Fix.** Ten times a second, a scheduler or cache node checks that its lock and its main directories are still where they were. If not, it exits with 1 at once, and its next start treats the disk as any other that is empty or damaged.
That also covers a directory that is moved, or hidden by a mount. Single files that are deleted are found as before, like rot.

**Rejected.** Recovering inside the process. The deletion may still be under way, and a restart already has every check.

**Test.** `TestANodeWhoseDataGoWhileItRunsStops`.

**Cost.** Up to eight `stat` calls each time. A data directory can no longer be renamed under a running node.

**A bug of the fix.** A scheduler that gave up another history's ledger had no database for a moment, took that for a deletion, and exited. A tester of the fix found it, with syncs of 50 ms.
A ledger that has just appeared under `fork-*` now excuses that. `TestALedgerThatIsGivenUpIsNotLost` shows it. It costs a listing of the directory at each look.
