# A line of its log failed a sound step

**How it showed.** A step printed `ok 2 - fallocate reports No buffer space available`, exited with 0, and failed with `limit_exceeded`. With `No space left on device` it ended in `builder_lost`.

**Found by.** A tester of limits.

**Cause.** The log stands in for [calls that are not held](unseen-refusals.md), but was read for every run.

**Fix.** It counts only if no call was held or, for a lack of space, if half of the disk's room went during the run.

**Test.** `TestARunIsJudgedByWhatWasMeasured` fails without the fix.

**Cost.** Small reservations that fill the disk and are freed between two samples now go unnoticed even if the log tells of them.
