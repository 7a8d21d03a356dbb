# A cache node that began past its bucket's quota never got an anchor

**How it showed.** Cache nodes started on empty directories while the bucket took no writes. From then on an empty bucket passed for the cluster's.

**Found by.** A tester of the cache's fixes.

**Cause.** An anchor was made only at a start.

**Fix.** Such a node shares an anchor that the bucket has. If there is none, it makes one before its first write.

**Cost.** One listing at such a start.

**Test.** `TestANodeThatBeginsPastTheQuotaGetsAnAnchor`.
