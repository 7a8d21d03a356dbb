# Partly open: detached builds never mended a lost source

**How it showed.** The cache lacked one source below a directory that was marked as whole: its object had been deleted from the bucket, or a backup was restored with only some of the old disks.
Each `build --detach` of that checkout skipped the directory, was accepted, and failed with `cache_unavailable`, until the period ended.

**Found by.** A tester of the operator's tools.

**Cause.** Nothing takes a mark back. Only a `build` that waits saw the failure, and uploaded without regard to marks. A restore also kept marks that were facts about the old cluster's whole set of disks.

**Fix.** The leader remembers the last 256 blobs that builds of this period have failed for, and names them with each build's id. A client that has one of them checks it, and if it is still lost uploads all that the cache lacks.
`cluster restore` stamps one blob on each old disk with the next period. The calendar skips to that, and older marks count for nothing.

**Rejected.** A new period after each such failure: it copies all that is in use in a bucket, and a stream of failures would make every upload stale. No marks for `--detach`: each build would ask about every file.

**What is left.** One build fails before a loss is known, and one more after a change of leader. Only a look at every source in every build could prevent that, and `TestTheFirstDetachedBuildMendsALostSource` is expected to fail. A full disk keeps its marks through a restore.

**Cost.** A field in protocol 7. A restore opens each disk's store, and the first builds after it stamp their blobs again. Unmeasured.

**Tests.** `TestADetachedBuildMendsASourceThatAnotherFailedFor` and `TestARestoredClusterTrustsNoOldMark`.
