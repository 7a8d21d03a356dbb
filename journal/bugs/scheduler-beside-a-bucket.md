# On a bucket, `add-scheduler` wrote a file that the scheduler refused

**How it showed.** The new scheduler exited with 2, saying that only a cache node uses `bucket`, and the command waited for ever.

**Found by.** A tester of the operator's tools.

**Cause.** The code that `add-cache` and `add-scheduler` share copied the cache nodes' `bucket` into the file of either.

**Fix.** It copies that only for a cache node.

**Test.** `TestASchedulerIsAddedBesideABucket`.

**Cost.** None.
