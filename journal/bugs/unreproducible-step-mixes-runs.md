# An unreproducible step gave one run's output with another's report

**How it showed.** `-o` gave a package, and `--reports` the checksum of another.

**Found by.** A review of the design.

**Cause.** A rerun for lost reports counted as agreeing, whatever its outputs.

**Fix.** No rerun stands in for such an entry. It lapses once a report is proved gone, as for an output.

**Test.** `TestAnUnreproducibleStepsOutputAndReportAreOfOneRun`. `TestAHitWhoseReportsAreGoneRunsAgainOnce` had demanded the mix, and now demands a new identity.

**Cost.** What depends on the step runs again too.
