# Pages that the host must supply

**The problem.** In [a Day on 1,000 builders](day-on-a-farm.md), the step that reads 330 MB ran for 2 to 9 s in place of 2. A quarter of the builders' time went to writing packs.

Seven builders were each profiled twice, 80 s apart. Writing took 5 to 11 times as long as hashing the same bytes in the first round, and 0.4 to 0.9 times in the second. That is about 6 ns a byte, and then 0.4.
In between, each virtual machine had used all of its memory once. So the cost is the host's, for a page's first use. Each input byte took two such pages: the pack's, and the one that the kernel keeps for FUSE.

## The floor

330 MB that shrink to a quarter, on one core, where pages are cheap:

| | ms |
| --- | --- |
| unpacking | 310 |
| SHA-256 | 305 |
| receiving, TLS and gRPC | about 130 |
| checksums, and writing the pack | 165 |
| serving it, and the kernel's new pages | 330 |
| the step's own reading and checking | 310 |

The first three are the floor of a fetch, which measured 1.0 s in all. At 6 ns a byte, each of the two copies adds 2 s. A fetch can happen before the step is ready, but the second copy is made while it runs.

## Options

| option | verdict |
| --- | --- |
| Direct I/O for large files | It takes an answer to each `OPEN`, for every file of the mount. Each small read would be a round trip. |
| Direct I/O for packs | Reading 330 MB back from an ordinary cloud disk takes 2.6 s. |
| Keep blobs packed | It saves 1.5 s of a fetch while pages are dear, and makes the cache four times as large. But every run unpacks again, for 0.3 s. Not built. |
| Touch the packs' room at the start | It would move 5 s a builder to a time that may be idle, and write gigabytes that may never be needed. |
| Always drop pages behind their reader | Where pages are cheap, a second step with the same inputs ran for 0.84 to 0.97 s in place of 0.33 to 0.38, and a first for 0.93 and 1.06 in place of 0.71 and 0.87. |
| Drop them only while writing packs is slow | Built in 7c2abe36, and **taken out again**. The builder measured its thread's time for each long write. |

**Its own gain is unmeasured,** since pages were cheap on the machine at hand. In the next Day, which also spread those steps over the builders, they ran 0.03 s beyond their time at the median, and 0.07 s at p90.

**Why it went.** The notice waits, unkillably, for a page that an unanswered read holds. That takes a second reader, and was never seen. But a builder that was killed in that instant could stay until its connection is aborted, and no measured gain paid for that. [The next Day](day-on-a-farm.md#the-last-run-at-64c42eda) suggests that there was one.

## Fetches at once

A builder with one core fetched ahead one blob at a time, and four for a step. A megabyte takes it 3 ms, and a busy cache many times that to answer. It now makes 4 and 12 at once.
