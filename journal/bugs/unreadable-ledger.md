# A ledger that could not be read for a moment failed builds

**How it showed.** By reading, and then in a test. A scheduler ran out of file descriptors as an evaluation looked at the trace. On the leader, the build ended for good with `cache_unavailable`, and the store's error as its message.

**Cause.** [The fix for store errors](store-errors.md) covers calls, and not evaluations. A leader fails a build whose evaluation ends with an error on its own shard.
Damage stops the store, so that failure was never recorded. But a shortage stops nothing.

**Fix.** An evaluation that the store has let down pauses for a second, and starts again. The pause counts as a stall, so the leader can move the build if the trouble lasts.

**Test.** `TestLedgerThatCannotBeReadForAMomentFailsNoBuild`.

**Cost.** Nothing while reads work. The new evaluation repeats any reruns of `--check`, as one does after a failover.
