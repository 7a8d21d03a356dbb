# A drain counted cache nodes that could not write

**How it showed.** Two of four cache nodes could not use their bucket, or their disks gave errors. Removing a sound one was not refused, and every build then exited with 69.

**Found by.** A tester of operations.

**Cause.** A node counted if it answered and was not full.

**Fix.** It must also be able to use its bucket, and its last write must not have met an error of the disk. `TestADrainCountsOnlyNodesThatCanStore` and `TestAStoreIsFailingUntilAWriteSucceeds` show it.

**Two bugs of the fix,** which a tester of it found. Nodes whose writes hung still counted: now not after 10 s (`TestAStoreIsFailingWhileItsWritesHang`).
And in an outage of the bucket, the leaver passed for broken, which excuses the count: now such a drain is refused (`TestNoDrainBeginsWhileTheBucketIsOut`).

**Cost.** One more field in a probe's answer. After a passing error, a node counts again only with its next write. One that has tried none since its disk failed, still counts.
