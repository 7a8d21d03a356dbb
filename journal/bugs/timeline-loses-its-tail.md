# `timeline` gives the time after the last step to no step

**Found by** a tester of the record. It is open.

**How it shows.** The rows of the critical path add up to less than the build's time, by up to 0.56 s in those runs.

**Cause, as read.** `CriticalPath` adds that time only to the total.

**A fix to try.** Give it a row.

**Test.** `TestTheRowsOfACriticalPathAddUpToTheBuildsTime` is marked.
