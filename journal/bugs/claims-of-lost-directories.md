# A claim stayed once all directories that knew it were lost

**How it showed.** A lone cache node with a bucket was wiped, or all cache nodes at once. The folders of that moment were never collected, and the logs named a claim to delete.

**Found by.** The author of [claims](copies-collect-each-other.md), by reading.

**Cause.** Only cache nodes' directories said which claims are this cluster's. Any other may be a stopped original's.

**Fix.** The ledger has each node's claim beside [its anchor](empty-bucket-beside-empty-nodes.md), and tells the next incarnation, which deletes it. A claim from before an overrule is not told, since a copy of a cluster begins with one.

**Cost.** Two more fields in that fact.

**Tests.** `TestNoClaimOutlastsTheLossOfAllCacheDirectories`. `TestACopyOfAClusterCollectsNothingOfItsOriginals` holds the other side.
