# A busy scheduler's look around went on without a majority

**How it showed.** A restarted scheduler was in touch with a peer for a second, and then alone on a busy machine. When the peer returned, it went on within a second or so, where the manual promises 50 s in touch with a majority.

**Found by.** A review of [the fix that counts dropped ticks](look-around-under-load.md). A test of the gate alone then showed it.

**Cause.** Dropped ticks counted from the first moment in touch, whatever had happened since.

**Fix.** They count only if the tick before them did.

**Test.** `TestDroppedTicksDoNotCountWhileTheMajorityIsLost`.

**Cost.** None beyond the 50 s.
