# A successful build could not be listed while the cache was full

Found by a tester of the core. Release 0.8 answered.

**How it showed.** A build reran a collected step whose log varies. Then the cache's disks filled, or the bucket passed its quota. `steps`, `logs`, `attest` and `wait --reports` exited with 69.

**Cause.** A list that names a rerun's log is stored before anybody sees it, so that it stays the same if the first log comes back.

**Fix.** If the cache takes no writes, a successful build's list is given unstored. The first listing with room stores it.

**Cost.** Such an answer takes 10 s. If a later run makes the first log again, byte for byte, before that listing, the list names that log from then on.

**Test.** `TestABuildThatReranAStepIsListedPastTheQuota`.
