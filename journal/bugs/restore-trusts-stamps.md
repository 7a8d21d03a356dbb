# After a restore, a large build succeeded without the output of a step that it needed

**Found by** a tester of the operator's tools, from an earlier tester's reading.

**How it showed.** A cluster was backed up in its first day, and restored without its content. A build of 300 outputs succeeded, and its outputs were right. But the output and the log of a step in between could not be fetched. With 20 outputs that step ran again.

**Cause.** In a cluster's first period all that it has stored has a late enough stamp, so builds skip the stamping of hits. The calendar says so, and the backup carried that into a cluster whose cache had none of it.

**Fix.** A restore clears that mark, in the calendar and in the unfinished builds.

**Cost.** A restored cluster's builds stamp their hits, as all do from the second day on.

**Test.** `TestARestoredLedgerTakesNothingForStamped`.
