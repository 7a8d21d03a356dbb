# Restarting with 2,000 builds in flight

**The problem.** In `load in-flight`, the builds were heard again 49 s after all schedulers restarted. The target is 10 s. With 120 builds on five cores the cause did not show.
All figures are single runs on 32 cores of which other work took half or more, so trust only the CPU seconds.

**The cause.** Each scheduler started 64 builds at once. Their pages outweighed the memo cache, so a page was gone by the time that its build had been through it and offered it.
No later page found a sibling, and every build looked all its 40,000 steps up by hash.

| change, each on top of the last | the schedulers' CPU until idle, s |
| --- | --- |
| with [variants](page-variants.md) | 667 |
| A page that is offered goes back into the memo cache. | 561 |
| A scheduler starts with 4 builds, and one more for each that rests. A heap past 1.6 GiB grows further between collections. Not measured apart. | 452 |
| Pages are unpacked into buffers that are used again. A step that was never ready no longer counts as changed. Not measured apart. | 371 |

With all of them, 50 sampled builds were heard after 15.9 s and 233 CPU seconds. That would be 8 s on 32 idle cores if it spread perfectly, which was not run.
The rest of the CPU comes later, when the leader passes its own share on, and followers evaluate that again.

**Cost.** The leader's peak rose from 6.5 to 7.5 GiB, within a `memory_bytes` of 12.

**Tried and dropped.** A resolution has room for its result, which 2.4 million waiting steps do not use. Allocating it apart saved 0.7 GiB in each scheduler, but took `BenchmarkAllHits` from 10 to 15 ms.

**What is left.** A third of the CPU is the collector's, since each distinct want keeps about 3.7 KB alive across the evaluator, the shard and the dispatcher.
The leader's loop takes 2 to 4 µs for each new task, so it alone needs 5 to 10 s. Hashing the pages, at 4 ms a build, is the floor of this design.

**Not the loop.** With 250 builds on five cores, a build cost 100 ms: walking 33, its 1,200 wants about 25, fetching, hashing and reading its pages 25, and the loop under 3. Without any collection it was a sixth less.
So 2,000 need 6.5 s of 32 cores, and 0.6 s for the election.

**Once no scheduler answered for 15 s** after all had restarted in a test. A scheduler listens, and then makes 11 syncs in a row before it serves.
In that log, five nodes had taken 2 to 12 s to open empty stores. With 1.3 s added to each sync the same message appears, so the disk had stalled.
