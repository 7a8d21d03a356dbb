# Detached builds never mended a lost source

**How it showed.** The cache lacked one source below a directory that was marked as whole: its object had been deleted from the bucket, or a backup was restored with only some of the old disks.
Each `build --detach` of that checkout skipped the directory, was accepted, and failed with `cache_unavailable`, until the period ended.

**Found by.** A tester of the operator's tools.

**Cause.** Nothing takes a mark back. Only a `build` that waits saw the failure, and uploaded without regard to marks. A restore also kept marks that were facts about the old cluster's whole set of disks.

**Fix.** The leader remembers the last 256 blobs that builds of this period have failed for, and names them with each build's id. A client that has one of them checks it, and if it is still lost uploads all that the cache lacks.
`cluster restore` stamps one blob on each old disk with the next period. The calendar skips to that, and older marks count for nothing.

**Rejected.** A new period after each such failure: it copies all that is in use in a bucket, and a stream of failures would make every upload stale. No marks for `--detach`: each build would ask about every file.

A build with `--detach` or `--key` cannot be submitted again, so it first [looks for each of its blobs](../keyed-builds.md), past marks and a gateway's memory.
At first it did so only up to 2,000 blobs, to spare a bucket. A larger build was then accepted without its sources, against promise 5, so that bound has gone.

Nothing cheaper will do. A bucket tells nobody of a deletion, so a submission that leaves one source unseen is accepted though that one has been deleted.

| way | why not |
| --- | --- |
| List the period's folder | A request for each 1,000 objects of all builds of the period, one after another. |
| Look at a sample | It finds a loss only by luck. |
| Have the build wait, and `quarry wait` upload | It helps only on the same machine with the checkout unchanged, and delays every other such failure. |

A source that loses all its copies after that look still fails the build. That is beyond promise 1, and the client has gone, so nobody has the bytes.

**Cost.** A field in protocol 7. A restore opens each disk's store, and the first builds after it stamp their blobs again.
The look costs 32 bytes for each blob on disks, and a request for each in a bucket. S3 allows 5,500 reads a second under one prefix, so at 40,000 files a whole cluster accepts one such build in 7 s. That is worked out, and not measured.

**Tests.** `TestTheFirstDetachedBuildMendsALostSource`, `TestTheFirstDetachedBuildOfManyFilesMendsALostSource`, `TestTheFirstBuildWithAKeyMendsALostSource` and `TestARestoredClusterTrustsNoOldMark`.
`TestADetachedBuildMendsASourceThatAnotherFailedFor` has a client of 0.8, since ours no longer fails first.
