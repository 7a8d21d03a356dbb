# Two clocks were compared in a time namespace

Found by a tester of the cache nodes and builders.

**How it showed.** A guarded builder ran in a time namespace that was an hour ahead, and was paused. A step gave up on a file meanwhile, and its fallback was recorded.

**Cause.** The programs in the kernel note the machine's monotonic clock, and `waits.Now` read the namespace's. So the builder found no silence near the kill. The times of mappings were compared in the same way, and the doubt about a refuted system reached back to a shifted time of boot.

**Fix.** `waits.Now` and `waits.Uptime` subtract the offsets in `/proc/self/timens_offsets`. A builder that cannot read them cannot be guarded.

**Cost.** Each start of the program reads that file.

**Test.** `TestTheClocksAreTheMachinesInATimeNamespace`.
