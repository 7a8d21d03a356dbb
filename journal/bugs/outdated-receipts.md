# Outputs outlasted their receipts for ever

**How it showed.** On a bucket with a retention time of 10 s, a step with 3,000 small outputs was still storing them after 150 s.

**Found by.** A tester of buckets.

**Cause.** The ledger refuses receipts from before the last period, and the builder then stores again. On a bucket each try copies every object into the present period, which again took over two periods. Nothing counted the tries.

**Fix.** The leader counts the refused tries whose receipts are two periods younger than the try's before. After four of them, and 60 s, the build fails with `cache_unavailable`, and the builder stops.
Refusals for other causes, such as a cache node's restart, are followed by quick tries, and do not count.

**Test.** `TestOutputsThatAlwaysOutlastTheirReceiptsEndTheBuild`. With 1,500 outputs on a busy machine, the tester's build ends.

**Cost.** The build ends, but does not succeed. With a retention time of seconds, a link that stays slow for a minute can now fail a build that would have waited.
Accepting old receipts while the build holds the horizon back would let it succeed. That changes what the ledger records, and was not tried.
