# A report that was larger than the cache's room repeated its step

**Found by** a tester of the limits.

**How it showed.** The step ran five times, and ended as `cache_unavailable` in place of its own failure.

**Cause.** A refused upload always counted as the cluster's fault.

**Fix.** The cache's client says when it has waited in vain for room. The builder then repeats the upload once, and never the step. A failed step keeps its failure, which says that its reports were not kept. One that succeeded fails with `cache_unavailable`.
Giving up at once, as a submission does, would have dropped reports for which a nearly full cache still has room.
`TestAReportLargerThanTheCacheDoesNotRepeatItsStep` and `TestAnOutputLargerThanTheCacheDoesNotRepeatItsStep` show it.

**Cost.** A step waits 60 s for room, where its five runs waited 150 s. The smaller reports of that run are dropped too.
