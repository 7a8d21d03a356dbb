# An empty bucket passes if no cache node has its note

**How it shows.** A bucket comes up without its objects, just when all cache nodes have lost their directories, or start for the first time after 0.8. They take it for the cluster's. Every blob is missing, so unreproducible steps run again.

**Found by.** The author of [anchors](empty-bucket-passes.md), by reading.

**Cause.** Only cache nodes' directories name an anchor. It is open.

| way | why not |
| --- | --- |
| Refuse an empty bucket unless the ledger calls this the node's first start | It would stop a cluster that was restarted before its first write, and an idle one of 0.8 that has collected everything. |
| Record an anchor in the ledger | This would work. It takes a new fact, and a command that gives a bucket up. |

Neither was tried in code.

**Test.** `TestAnEmptyBucketDoesNotPassThoughAllCacheNodesWereWiped` is expected to fail.
