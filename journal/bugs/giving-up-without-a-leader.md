# A new leader ended a build for a giving up from the time without a leader

**How it showed.** With one scheduler dead, another and two cache nodes restarted with their disks. After 70 s without a leader, a sound build failed with `cache_unavailable`, 20 ms into the new term. A cut whose links healed at different times did the same.

**Found by.** A tester of [the first fix](one-scheduler-gives-up.md), and of [the wait of 50 s](moved-scheduler.md), which made the gap long enough.

**Cause.** One giving up is final if the leader sees that the cache is at fault. At the start of a term it always seems so, since restarted cache nodes wait for a leader to take them back.

**Fix.** In a term's first 30 s, a giving up on an inherited build counts for nothing, and the build is evaluated again.

**Test.** `TestAGivingUpEarlyInATermCountsForNothing`. Both of the tester's scenarios pass with real processes.

**Cost.** A real outage of the cache that meets a failover takes a minute longer to fail a build.
