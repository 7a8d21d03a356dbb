# A restore of a bucket's cluster passed for an empty cache

**How it showed.** An operator followed the manual's steps, which never named the bucket in the new files. The cache nodes started as synced and empty, and the accepted builds failed with `cache_unavailable`.

**Found by.** A tester of the operator's tools.

**Cause.** A node refuses a directory that has served a bucket unless it has one, but `restore` set that record aside.

**Fix.** `restore` makes the same check first, and the manual's steps name the bucket. A restore onto empty directories is still accepted, since restoring without content is allowed.

**Test.** `TestACopyOrARestoreTakesNoBucketForGranted`.

**Cost.** None.
