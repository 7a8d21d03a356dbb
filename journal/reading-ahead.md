# Reading a booked step's files ahead

**The problem.** A packaging step reads 330 MB, which its builder has fetched while the step waited for its last inputs. But two thirds of the run were the first reading through FUSE: a round trip for each 128 KiB, a checksum, two copies, and a new page of the kernel's. On [the farm](day-on-a-farm.md), where [new pages are dear](fresh-pages.md), that was most of the tail.

| option | verdict |
| --- | --- |
| Push the pages with `NOTIFY_STORE` | It [can hang a killed builder](views.md#fetching-ahead), and needs another process to look the files up anyway. |
| Have the builder read them | It would wait in the kernel for its own server. |
| Ask for all pages at once | A thousand requests would queue before those of running steps, which would count as held up. |
| **Have the supervisor read them, 128 KiB at a time** | Chosen. |

After a prefetch, the builder takes a view of the hinted inputs, and the supervisor reads those of its files that nobody has read. The view then stays idle. The step's own view shares the inode of each file that has the same path and content, and so its pages. The builder holds the view until the supervisor has left it, even when cancelled, since no look-up may cross a view's change.

It does so only for inputs of over 8 MiB whose files average 64 KiB, which tells a link from a tree of sources. One hint is read at a time. The leader hears of the prefetch's end first, so the next builder's turn to fetch does not wait.

**Figures.** `BenchmarkPackaging` on one core of a busy machine: 330 new files of 1 MiB, prefetched, and `cat` as the step. Three runs each.

| | reading ahead, s | the step, with its staging, s |
| --- | --- | --- |
| without | | 0.40; 0.38; 0.39 |
| with | 0.36; 0.32; 0.33 | 0.10; 0.11; 0.10 |

So it costs a tenth more in all, and a hint that no step follows wastes a millisecond for each megabyte. In the next Day on 1,000 builders, at `d33bf127`, packaging lost 0.04 s beyond its duration around the median build. Other changes went in with it, so what it gains there by itself is unmeasured.

**Tests.** `TestAStepFindsInTheKernelWhatWasReadAheadForIt` and `TestAViewThatWasBeingReadAheadShowsTheNextTree`.
