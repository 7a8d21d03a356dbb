# Looking for mapped inputs held steps up, uncounted

**Found by** a tester of the builders' fixes.

**How it showed.** `chmod -R` of 3,000 inputs beside 50 processes took 26 s in place of 0.6 s, and a probe's time limit was recorded. No release had it.

**Cause.** The fix of [mapped inputs](mapped-inputs.md) looks at every process for each file that is copied up.

**Fix.** Those looks count as a wait. Once they have made the run void, they stop, and the next run has the files copied from the start. `TestAStepWhoseCopiesTakeLongToWatchRunsAgainWithoutThem` shows it.

**Cost.** Such a step runs twice.
