# Partly open: detached builds never mended a lost source

**How it showed.** The cache lacked one source below a directory that was marked as whole: its object had been deleted from the bucket, or a backup was restored with only some of the old disks.
Each `build --detach` of that checkout skipped the directory, was accepted, and failed with `cache_unavailable`, until the period ended.

**Found by.** A tester of the operator's tools.

**Cause.** Nothing takes a mark back. Only a `build` that waits saw the failure, and uploaded without regard to marks. A restore also kept marks that were facts about the old cluster's whole set of disks.

**Fix.** The leader remembers the last 256 blobs that builds of this period have failed for, and names them with each build's id. A client that has one of them checks it, and if it is still lost uploads all that the cache lacks.
`cluster restore` stamps one blob on each old disk with the next period. The calendar skips to that, and older marks count for nothing.

**Rejected.** A new period after each such failure: it copies all that is in use in a bucket, and a stream of failures would make every upload stale. No marks for `--detach`: each build would ask about every file.

**What is left.** One build fails before a loss is known, and one more after a change of leader. Only a look at every source in every build could prevent that, and `TestTheFirstDetachedBuildMendsALostSource` is expected to fail. A full disk keeps its marks through a restore.

**Why that stays.** Once a detached client has gone, nobody has the source's bytes. A bucket tells nobody of a deletion, and the client does not know which steps will run.
So a fix must look at every source in the bucket at every such submission. These figures are worked out for 40,000 files, and not measured:

| way | price of each detached build |
| --- | --- |
| Ask about every file | 40,000 requests for each gateway that is asked, in place of a few. Its memory of the last minute would have to be passed over too. |
| List the period's folder | A request for each 1,000 objects of all builds of the period, one after another. |
| Look only at small checkouts, or at a sample | It would pass the test, and leave the fault. |
| Have the build wait, and `quarry wait` upload | It helps only on the same machine with the checkout unchanged, and delays every other such failure. |

Each build would pay that for a fault beyond the promises, which costs one failed build with a clear message, and then mends itself.

**Cost.** A field in protocol 7. A restore opens each disk's store, and the first builds after it stamp their blobs again. Unmeasured.

**Tests.** `TestADetachedBuildMendsASourceThatAnotherFailedFor` and `TestARestoredClusterTrustsNoOldMark`.
