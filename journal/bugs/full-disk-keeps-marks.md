# A full disk kept its marks through a restore

**How it showed.** The restored cluster accepted a build without its sources, which then failed with `cache_unavailable`.

**Found by.** A tester of changes to a running cluster.

**Cause.** `OutdateMarks` took a full disk for success.

**Fix.** The restore fails, and says to make room and repeat it.

**Cost.** A full disk needs a little room before it is restored.

**Test.** `TestAFullDiskDoesNotKeepItsMarksInSilence`.
