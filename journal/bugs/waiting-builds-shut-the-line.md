# Batch builds that waited for builders shut the line for urgent ones

**Found by** a tester of overload, before the line was released. Release 0.10 has no line, and passes.

**How it showed.** Three schedulers had 256 MiB. Thirty `batch` builds of 40,000 steps waited for one chain of 0.3 s steps, and the farm was otherwise idle. Of 14 `urgent` builds of 1,100 steps, 12 did not begin while the chain ran, and 2 were refused. So was a build of three steps.

**Cause.** [The line](../the-line.md) counted the memory of every build that had had a result in 5 s, whatever its priority or user. And a build with a result in the last second counted as work of the schedulers, so those behind it were taken for an overload.

**Fix.**
- Lower priorities do not count against a build, and are evicted first.
- A build that has waited for builders for 2 s, and for over nine tenths of the time, is idle even if it gets results. Those behind idle builds get nobody refused. Nor do evicted ones, whose needs had counted as a lack of memory.
- While most memory is idle, each user may have a fair part of what higher priorities leave, or of a tenth.

Such builds take the half of the memory that is kept back. All that is due fits at once, so they do not evict each other in turn. Busy builds of one priority keep their order by age, since turns had made an overload collapse.

On real schedulers, 10 of the 14 were unfinished and 4 refused before it, and none after. That also held with steps of 3 s, and with all builds `normal`. The overload of `starved_builder_overload_collapses.py` did not suffer, in one run of each:

| | unfinished | steps a second | added p50; p99, s |
| --- | --- | --- | --- |
| before | 0 of 243 | 6,136 | 11.1; 25.0 |
| after | 0 of 281 | 6,510 | 9.4; 24.1 |

**Cost.** Such a build waits for the next tick, up to 0.1 s, or 2 s for others to count as idle. Each tick sorts the users' demands while anybody is in line.

**Limit.** A build beyond its user's fair part still waits for those of its priority to end. The leader does not move it, even if another scheduler has room.

**Tests.** `TestALowerPriorityKeepsNobodyOutOfMemoryAndIsEvictedFirst`, and the five after it in `internal/evaluator/shard/line_test.go`.
