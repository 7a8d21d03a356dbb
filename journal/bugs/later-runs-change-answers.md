# A later run changed a finished build's reports and log

**How it showed.** After anybody's `--check`, a release gave that run's reports and log, and its own were collected. A quarantined builder's later reports were still served.

**Found by.** A tester of the promises, and a review of the design.

**Cause.** A query took the newest rerun's reports, whenever the build had ended. Each rerun overwrote the one later log. Neither row had a builder.

**Fix.** From protocol 9 each such rerun has a row with its index, builder and time. `State.StandIns` alone chooses among them. A listing that took a rerun's is stored before anyone sees it, since the first run's may come back.

**Test.** `TestLaterRunsChangeNoAnswerAboutAnUnpinnedBuild` and `TestAQuarantineCoversTheReportsAndLogsOfReruns`.

**Cost.** A row for each rerun whose log or reports differ, for ever. Listing such a build needs the cache. Under protocol 8 the later log is still overwritten, as release 0.8 does, so only a build that was listed or pinned is safe there.
