# A check forgot a difference, and skipped a step

**How it showed.** `--check --keep-going` succeeded after a failover or a new image, although `conflicts` named the build. And of two steps that matched one entry, a check ran only the first.

**Cause.** A rerun's failure lived only in the leader's memory, and the next rerun could agree. What had been checked was noted by entry.

**Fix.** A rerun's lease and result name all the builds that wait for it. If the result differs, the ledger notes that in each of their records, and turns a check's success into `nondeterministic` when it records the end.
A check now goes by each step's own identity. It also runs a step that matches an entry which the check itself has just made.

**What would not do.** Searching the conflicts for the build's id: a rejected result is stored once, so a second check that came to it, or one that shared the run, is not named there.

**Tests.** `TestACheckKeepsItsDifferenceAcrossAFailover`, `TestADifferenceFailsEachCheckThatWaitedForIt`, `TestARerunNamesAllItsBuilds` and `TestCheckRunsEachStepThatMatchesOneEntry`.

**Cost.** Two stored messages gain fields, and old rows need no change. A check runs more workspace steps. Not measured.

A check that [joins another's rerun late](late-joiner.md) needed more.
