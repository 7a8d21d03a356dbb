# One report past a limit lost the others

**Found by.** A tester of bad input and limits.

**How it showed.** A step with a huge report kept none of its small ones.

**Cause.** All reports were hashed as one batch, which the first limit ended.

**Fix.** Each is collected by itself, and one that is dropped does not count against the next. The failure names those that were dropped. A step that exited with 0 still fails with `limit_exceeded`, but now has its other reports.

**Cost.** Files of different reports are no longer hashed side by side.

**Test.** `TestAReportPastALimitCostsNoOther`.
