# A stale "missing" failed a build

**How it showed.** In seed 67005083 of `TestLongStormsOfChangingCaches`, a build reran a step with random outputs, and failed with `nondeterministic`, though the outputs were there. No wrong result was recorded, and no confirmed byte lost.

**Found by.** A run of 45,000 new seeds.

**Cause.** A blob was rightly ruled missing. Its batch went on waiting for others, and meanwhile another build stored it again. The batch then returned its old verdict, and the build noted the entry as lost until a rerun had restored it.

**Fix.** `Keeper.LookAgain` walks the outputs of lost entries afresh, and takes the loss back if they are whole. A build calls it before it wants a rerun, and again when that rerun has failed.
In the second case the step is a hit after all, and the conflict stays flagged. A check is never excused.

**Rejected.** Asking again inside the quorum's round. Every verdict is old by the time that its caller acts, and a rerun may wait minutes for a slot. Only the one who acts can look late enough.

**Cost.** One more look at the cache for each batch of reruns, and for each failed one. A build that reruns nothing pays nothing.

**The checker is unchanged.** At a new leader it moves the start of an unfinished build, and so demands more than the contract does. The seed passes under that stricter rule.

**Tests.** `TestAHitIsNotRerunForAMissThatIsOutOfDate`, `TestARerunThatDiffersFailsTheBuildOnlyIfTheOutputIsStillGone`, and the seed in `TestAKeptResultIsNotRerunWhileCachesChange`.

**A cost of the fix.** Looking again asked about every output of the step, and in a bucket each miss takes a request for every period. It now first asks about one output that was gone, and stops if that still is.
For a step with 101 collected outputs, a build asks about 204 blobs, where it asked about 304.
