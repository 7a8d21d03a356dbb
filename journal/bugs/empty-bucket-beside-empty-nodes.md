# An empty bucket passed if no cache node had its note

**How it showed.** A bucket came up without its objects, just when all cache nodes had lost their directories. They took it for the cluster's. Every blob was missing, so unreproducible steps ran again.

**Found by.** The author of [anchors](empty-bucket-passes.md), by reading.

**Cause.** Only cache nodes' directories named an anchor.

**Fix.** From protocol 9 on, the ledger has each node's anchor beside its incarnation. A node with an empty directory, and with no peer that is sure, must find one of those. A bucket is given up as before: a used directory without its note does not ask the ledger.

**Rejected.** Refusing an empty bucket after any but a first start. That would stop an idle cluster which has collected everything.

**Cost.** One more fact for each start of such a node, and for each new leader. Nodes that were all wiped serve only once there is a leader.

**Limit.** 0.8 left no anchor, so at the first start after it there is nothing to compare.

**Test.** `TestAnEmptyBucketDoesNotPassThoughAllCacheNodesWereWiped`.
