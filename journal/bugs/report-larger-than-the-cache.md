# A report that is larger than the cache's room repeats its step

**Open.** Found by a tester of the limits.

**How it shows.** The step runs five times, and ends as `cache_unavailable` in place of its own failure. `TestAReportLargerThanTheCacheDoesNotRepeatItsStep` shows it.

**Cause.** A refused upload always counts as the cluster's fault.

**To try.** Give the failure without that report, and say so. No fix was tried.
