# The simulator excused `builder_lost` after any five leases

**How it showed.** Leases that never arrived could fail a build, and the simulator passed that.

**The fix.** It follows each lease. One counts only if its builder died, or had it and then blamed itself or lost the stream before it answered.

**What is still excused.** A builder that has the lease and is only cut off counts as lost, as it does for the leader. So does one that died after a lease that never arrived.

**Checked.** With the old counting put back in the dispatcher, this rule fails `TestBuildersThatCannotHearTheLeaderAreNotLost`. Seed 51000070 of the moving partitions, which first showed the gap, now passes either way.
