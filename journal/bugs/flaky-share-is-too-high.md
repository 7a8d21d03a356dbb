# A quick step's share of flaky runs is too high

**Found by** a tester of the dashboard. It is open.

**How it shows.** Beside many slower steps, a quick test passes eight times, fails, and passes. It is listed with 2 runs, and not 10.

**Cause, as read.** Only a build's slowest steps are counted by name, until a step has failed.

**A fix to try.** Keep a count of runs for every name, or say from when the runs count.

**Test.** `TestAQuickFlakyStepCountsItsEarlierRuns` is marked.
