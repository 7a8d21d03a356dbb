# `steps` called reports lost when the cache was only silent

Found by the recorded check, while all three cache nodes had faults.

**How it showed.** `steps --json` said `reports_lost` of reports that the build had just made.

**Cause.** The listing waits 5 s for the reports, dropped the error, and took whatever it had not got for gone.

**Fix.** Only the cache's proof gives `reports_lost`. Otherwise the line has `reports_unavailable`. Failing the command was weighed, but a listing is of use while the cache is down.

**Cost.** None.

**Test.** `TestReportsOnSilentCacheNodesAreNotCalledLost`.
