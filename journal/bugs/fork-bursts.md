# A burst of forks was refused between two samples

**How it showed.** An ordinary user's builder ran under `ulimit -u 600` on a busy machine. A step forked until it was refused, ended its children and printed their number, and 576 was recorded.
On the same builder, a step that met a `ulimit -u` of its own, and handled that, failed with `builder_lost`.

**Cause.** The kernel counts no refusal for this limit, so the builder [samples](starved-successes.md) the user's threads. The burst came and went between two samples. The only guard against that was "Cannot fork" in the log of a builder with little room, which missed the first step and blamed the second.

**Fix.** Two counts bound what can have happened between samples: the machine's forks in that time, and the step's own in all, which is the last process id of its namespace. A success is discarded if the first reaches the room that there was, and the second does too or the log tells of a refusal.

**Tests.** `TestEachStepsForksAreCounted`, `TestForksBetweenTwoSamplesCountIfTheyCouldHaveUsedUpTheRoom`, and new rows of `TestARunIsJudgedByWhatWasMeasured`. I also paused a real builder during such a burst: without the fix the short count was recorded, and with it the run was discarded.

**Cost.** Two more calls for each step. A builder with room for fewer than 9,000 processes reads `/proc/stat` for each sample, and counts its user's threads sooner. Neither was measured.
If such a builder is held up while the machine forks fast, a sound step with many forks may run again.

**What it misses.** A burst that several steps share, and a step whose process ids have gone round, after about 8,500 forks. Samples [usually](unseen-refusals.md) see both.
