# An evicted build forgot its failures

**How it showed.** A `--keep-going` build hears that a step has failed, rests, and is evicted for lack of memory. Its next evaluation wanted the step again, which then ran again.

**Found by.** A tester of schedulers, by reading. It was not seen with real processes.

**Cause.** The shard kept a failure only until one evaluation had taken it.

**The fix.** It keeps them as long as the build, which is less code.

**Test.** `TestAFailedStepIsNotWantedAgainAfterAnEviction`.

**Cost.** The failures stay in memory while the build is evicted, as they do on the leader.
