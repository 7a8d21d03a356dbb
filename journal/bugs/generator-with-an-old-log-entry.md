# Quarry skipped a generator that ninja would run

**Found by** the differential test's seed 1,001,130. A build was killed after its generator had run, and before that was logged.

**Cause.** Ninja also runs an edge whose logged time is older than an input. For the manifest, Quarry took the later of that time and the file's.

**Fix.** It takes the log's.

**Test.** `rules/generator_with_an_old_entry_in_the_log`.
