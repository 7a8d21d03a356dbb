# A drain counted cache nodes that could not write

**How it showed.** Two of four cache nodes could not use their bucket, or their disks gave errors. Removing a sound one was not refused, and every build then exited with 69.

**Found by.** A tester of operations.

**Cause.** A node counted if it answered and was not full.

**Fix.** It must also be able to use its bucket, and its last write must not have met an error of the disk. `TestADrainCountsOnlyNodesThatCanStore` and `TestAStoreIsFailingUntilAWriteSucceeds` show it.

**Cost.** One more field in a probe's answer. After a passing error, a node counts again only with its next write. One whose writes hang, or that has tried none since its disk failed, still counts.
