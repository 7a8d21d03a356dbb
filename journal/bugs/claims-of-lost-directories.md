# A claim stays once all directories that knew it are lost

**How it shows.** A lone cache node with a bucket is wiped, or all cache nodes are wiped or moved at once. The folders of that moment are never collected, and the logs name a claim to delete. So too if a node stamps while cut off from all peers since its start, and is then wiped.

**Found by.** The author of [claims](copies-collect-each-other.md), by reading.

**Cause.** Only cache nodes' directories say which claims are this cluster's. Any other may be a stopped original's. It is open, and costs only room.

**A way.** The ledger could record each claim with its node's incarnation, and forget them in an overrule. That changes facts and the ledger's state, and has not been tried.

**Test.** `TestNoClaimOutlastsTheLossOfAllCacheDirectories` is expected to fail.
