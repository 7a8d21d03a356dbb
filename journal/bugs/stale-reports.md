# A crashed test kept the earlier run's passing report

**Found by.** A tester of the clients.

**How it showed.** In a kept workspace, CI gathered the last run's `junit.xml` for a test that had crashed.

**Cause.** `--reports` only ever wrote.

**Fix.** It also removes. The list of steps is not enough for that, since it lacks a test whose compiler failed. So the client follows the build's recipes to all steps that it needed, and removes what lies at their declared reports. `~/.cache/quarry/reported-1` notes where each recipe file and output has put reports. That finds those which are no longer declared, and those behind a generator that failed. Emptying the directory was rejected: users gather several builds there, and keep files of their own.

**Cost and limits.** The recipes are fetched if the directory exists. Without that record, nothing tells which steps a failed generator would have written, so their reports stay.

**Tests.** `TestNoEarlierReportStaysForAStepOfTheBuild`.
