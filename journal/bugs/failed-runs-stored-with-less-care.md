# A failed step lost its log to a brief cut, and its reports to another user's flood

**How it showed.** A builder was cut off from the cache for 8 s around the end of a failing step. `logs` then printed nothing, and exited with 0.
In another run, a user far within a share got no report of a failed test, because the user whose build had started that run was beyond a share.

**Found by.** A tester who recorded clients' requests, and a tester of the cache nodes and builders.

**Cause.** A failed run had two ways of its own to the cache. The log got one try, which ended after 3.5 s of silence, and any error was dropped.
The reports' way dropped the reason for a refusal, so the cell did not know that other users should get a run of their own.

**Fix.** `storeFailure` stores both with the patience of outputs, and its errors mean what they mean for outputs. If the cache stays out of reach, the run is the cluster's fault and is made again.
If the user is beyond a share, that user's builds get the failure, and the step runs again for the others. A log that found no room is still named, so `logs` says that the cache lacks it.

**Wrong guess.** [The earlier fix](log-of-a-failure-lost.md) held that quick news of a failure is worth more than its log. But a failure's message has only the last 8 KiB, and a compiler's first error is at the start.

**Tests.** `TestAFailureIsNotReportedWhileItsLogCannotBeStored` and `TestAFailureSaysThatItsUsersShareCostItsLogOrReports`.
`TestAFailedStepKeepsItsLogThoughTheCacheIsSlow` demanded the hasty try. It now forbids that, and still forbids a deadline.

**Cost.** Beside a cut, a failure waits for the link, as a success does. If the whole cache goes down just then, the build fails with `cache_unavailable`, whose message has the step's own reason.
