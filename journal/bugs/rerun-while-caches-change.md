# Open: a build reran a kept step while cache nodes changed

**How it shows.** In seed 67005083 of `TestLongStormsOfChangingCaches`, a build reruns a step with random outputs, and fails with `nondeterministic`. The checker does not excuse that, so by its rules the build had a right to the recorded outputs.
Before the rerun, cache nodes are replaced and collect, a pack rots, and a scheduler's disk is emptied. No wrong result is recorded. The sixth version fails the same way.

**Found by.** A run of 45,000 new seeds, in which no other group of 5,000 failed.

**Cause.** Unknown. The outputs may have been lost, or wrongly called missing, or the checker may be too strict. It has not been seen on real nodes, and no fix was tried.

**Test.** `TestAKeptResultIsNotRerunWhileCachesChange`, which is expected to fail.
