# A longer retention time forgot a brief build early

**How it showed.** A cluster with a retention time of 14 s was restarted with 7 days. A build with `--retain 40s` that came 45 s later was unknown after 15 s.

**Found by.** A tester of evaluation and retention.

**Cause.** The ledger holds a brief build for two steps of time more than it asks for, by the retention time that was last recorded. The new leader already stepped by its own setting, so its first fact came after a minute, and aged the build by all of that.

**Fix.** A leader whose setting differs from the ledger's records it at its first tick.

**Test.** `TestALongerRetentionTimeForgetsNoBriefBuildEarly`.

**Cost.** One fact for each change of the setting.
