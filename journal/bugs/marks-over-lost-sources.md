# Detached builds never mended a lost source

**How it showed.** The cache lacked one source below a directory that was marked as whole: its object had been deleted from the bucket, or a backup was restored with only some of the old disks.
Each `build --detach` of that checkout skipped the directory, was accepted, and failed with `cache_unavailable`, until the period ended.

**Found by.** A tester of the operator's tools.

**Cause.** Nothing takes a mark back. Only a `build` that waits saw the failure, and uploaded without regard to marks. A restore also kept marks that were facts about the old cluster's whole set of disks.

**Fix.** The leader remembers the last 256 blobs that builds of this period have failed for, and names them with each build's id. A client that has one of them checks it, and if it is still lost uploads all that the cache lacks.
`cluster restore` stamps one blob on each old disk with the next period. The calendar skips to that, and older marks count for nothing.

**Rejected.** A new period after each such failure: it copies all that is in use in a bucket, and a stream of failures would make every upload stale. No marks for `--detach`: each build would ask about every file.

A build with `--detach` or `--key` cannot be submitted again, so it first looks for each of its blobs, past marks and a gateway's memory, if they are 2,000 at most.
That costs 32 bytes for each on disks, and a request for each in a bucket.

**What is left has no fix.** Both cases need a loss beyond promise 1: all copies of a blob, or an object that someone has deleted.

1. *A loss after the last look.* Take a run in which the client has gone and the build succeeds, and destroy the source just before a step reads it. Up to then the two runs are the same, so the client has gone here too, and nobody has the bytes. No design succeeds.
2. *An earlier loss, without a look at every source.* A bucket tells nobody of a deletion. If a submission leaves one source unseen, delete that one beforehand: every answer is the same, so the build is accepted, and case 1 applies.
   An earlier look does not count, since the deletion may follow it. So the price is one key for each source at each submission, which is all that marks save.

The bound says up to where that price is paid. S3 allows 5,500 reads a second under one prefix, so at 40,000 files a whole cluster could accept one such build in 7 s.
That would turn one failed build after an accident into overload every day. These figures are worked out, and not measured:

| way | price of each detached build |
| --- | --- |
| Ask about every file | 40,000 requests for each gateway that is asked, in place of a few. Its memory of the last minute would have to be passed over too. |
| List the period's folder | A request for each 1,000 objects of all builds of the period, one after another. |
| Look at a sample | It finds a loss only by luck. |
| Have the build wait, and `quarry wait` upload | It helps only on the same machine with the checkout unchanged, and delays every other such failure. |

So a larger checkout pays with one failed build, and one more after a change of leader. The manual states that limit.

**Cost.** A field in protocol 7. A restore opens each disk's store, and the first builds after it stamp their blobs again. Unmeasured.

**Tests.** `TestTheFirstDetachedBuildMendsALostSource`, `TestTheFirstBuildWithAKeyMendsALostSource`, `TestADetachedBuildMendsASourceThatAnotherFailedFor` and `TestARestoredClusterTrustsNoOldMark`.
`TestTheFirstDetachedBuildOfManyFilesMendsALostSource` is expected to fail.
