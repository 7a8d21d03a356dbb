# Steps keep to their bookings, and short links share theirs

## The problem

In a Day on 1,000 builders, a link staged for 108 ms around the median build, and packaging for 104. Each should lack one input, which takes about 30. Packaging's staging was also most of the tail. Builders wrote 1.5 GB for each build, and the cache nodes were 70 to 90% busy in bursts, which slowed every round trip to them.

## A model

A throwaway test drove seven real dispatchers with the links and last steps of 350 of Day's builds, on 1,001 builders that share 400 cores as the farm's do. Archives come at the times that the compiles' durations give, and hints as an evaluator sends them. Links and last steps then come when the model's builders have made their inputs. A megabyte takes 4.5 ms to fetch and 1.3 to read ahead, and 55% of each core is left for that. A builder keeps 750 MB. Cache nodes are never slow.

Unchanged, it gave the farm's figures: 112 ms for the critical link, and 92 for packaging, on that Day's seed. It also showed why:

- **Slow steps had been booked for seconds, and lacked 20 to 70 MB at their start.** They had left their builders. Placement never hears that a builder has dropped a file, so one that once ran a like step seems to lack little. And a herd's bookings all end with its wants, before the first is placed. So one step takes another's builder, and that one must move too.
- **A link fetched 25 of its 28 MB**, though its variants differ in one or two archives. Fetching ahead counted a sixth, so a cold builder always beat a shared one.

## Changes

Each cell has the seeds 1 and 2. "Added" is from the last archive to the build's end, beyond the steps' own times. A run has only seven herds, so differences of under 30 ms are noise.

| | added: mean; p90, ms | packaging stages: mean; p90 | the critical link stages: mean | links fetch, GB |
| --- | --- | --- | --- | --- |
| before | 348, 305; 678, 561 | 109, 87; 320, 230 | 151, 126 | 338, 327 |
| A: leaving a booking costs as much as fetching the large inputs, up to 64 MiB. The builders of a link's variants are candidates. | 237, 225; 382, 377 | 49, 38; 40, 35 | 98, 94 | 308, 302 |
| **A and B: the bytes of a link count in full, unless it is within 0.5 s of the longest that its build has announced to that cell** | 255, 226; 465, 332 | 47, 39; 50, 35 | 110, 84 | 215, 206 |
| A, and the bytes of all links count in full | 247, 205; 412, 331 | 46, 37; 40, 35 | 104, 69 | 213, 203 |

So A gives the time, and B a third of the links' bytes. The model cannot show what calmer cache nodes give. The last row is simpler and no worse in the model. But it would start three variants of the longest link on one core, which [an earlier model](herds.md#variants-of-a-link) had found to cost 70 ms, so we kept B.

## What failed

| option | outcome |
| --- | --- |
| The booked builder is only a candidate | No change, as [before](herds.md#steps-that-left-their-bookings). It was the estimate that drove steps away. |
| Short links also forgive waiting behind others | Links fetch 157 GB, but 50 ms more are added. A build's last link is often a short one whose archive came late. |
| Four times as many turns to fetch | Added 283 ms in place of 292. With cores half as fast, nearly three times as many gave 519 in place of 557. That is noise, and real cache nodes are already full then. Seven times fewer gave 4.1 s, so the line is not far from mattering. |
| Announce packaging at a quarter of its inputs, and more often | 267 ms in place of 292; 503 in place of 557 on slow cores. It costs evaluators about twice the hints. |

## Not built

- **Keeping builders warm for packaging.** Twenty commits replace most programs, so a builder is warm only if it fetches for each build, which a booking does. It would help only in a Day's first seconds.
- **Fetching the last input while its result is recorded.** A hint would take the same way from cell to cell as the answer and the want do. So it gains at most the commit itself, which is 20 to 30 ms for each of two hops, and evaluators would have to follow results that may lose a race.
- **Booking archives.** A rebuild has 1,300, for each build that inherits it.

**What stands in the way.** A herd starts over a thousand links within a second, on cores that each serve two or three builders. A builder gives its own core to its most urgent step, but the kernel shares that core evenly with its neighbours. In the model, one in ten of the critical links still stages for 0.15 to 0.3 s.

**Tests.** `TestAStepKeepsToItsBookingThoughAnotherBuilderOnceHadMore` and `TestOnlyTheLongestLinksVariantsFetchForACoreEach`.
