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

## Before every link

**The problem.** Two Days on 1,000 builders missed their gate by a few runs. In the last, four links had waited 1.1 to 1.6 s for their files, since their builders were starved, and [such a run is void](held-up-runs.md). A booking does not prevent that: the last archives come after it, and the step's own view still has to be listed.

| option | verdict |
| --- | --- |
| Void fewer runs | No. The step could have had a time limit. |
| Read ahead only on a builder that has lately been late | Not built. One of the four ran on a machine that was usually calm. |
| Copy a link's inputs to its tmpfs | Not built. It takes the same two copies, shares no page with a booking, and steps could tell. |
| Let the kernel read the packs itself (FUSE passthrough) | Not built. Each open would be a round trip, and no read would be checked. |
| **Start the step only once the supervisor has listed and read all of its view** | Chosen. |

The supervisor also looks up the outputs' names, since the overlay asks the view whether they exist. It now reads with `sendfile` to `/dev/null`, which waits for every page and copies none. Before, it waited only for the first page of each window.
The server remembers for a minute what has been read ahead, by file and by directory. So a booked step pays only for its last inputs, and for no pass over the others.

It applies to inputs of at most 4,096 entries that, without their largest file, pass 8 MiB and average 64 KiB. One large file among small ones is mostly a tool, of which little is read.

**What it costs.** The reading takes 1.0 ms for each unread megabyte on one core, half of it for the kernel's new pages. A real linker would have spent that itself. The fake one hides it in its sleep, so Day's added wait grows. With seven builders on three busy cores, it was a median of 14 ms for a link and 18 ms for packaging, beside fetches of 26 and 31 ms.

**What it gains.** Three of six builders were stopped for 120 ms of every 128, through a small Day of 426 new steps with outputs of full size. Before the change that took 430 runs, and three links were void after waits of 1.3 to 1.8 s. After it, it took 426. That is one run of each.

**Generators.** Reading all of a generator's inputs would keep it from ever getting [a habit](habits.md). So only its habit is read ahead, with the directories above those files. No configure step had been void on a farm, but one with a new view makes 4,000 round trips, where a link makes 250.
For 800 files of 40,000, on one core, staging went from 1.6 to 4.3 ms on a builder that had run the last commit. On one that had not, it went from 26 to 57 ms to 142 to 157 ms, which the step no longer spends itself. Day pays for that too, and I chose the gate over it.
At first that took 470 ms. I had read the files before listing their directories, and so many look-ups made the server [hand over all 40,000 inodes](warm-storm.md).

**Tests.** `TestALinkNeedsNothingOfAPausedBuilder` stops the builder while a link runs. `TestAGeneratorStartsWithItsHabitInTheKernel` takes the builder's files away at the start.

## Four readers

The small Day's tail was herds of packaging steps, which staged for 100 to 225 ms. On a builder with several cores, each round trip through FUSE wakes an idle processor twice, and that takes far longer than the work. So the supervisor now reads with up to four threads. A builder with one core still has one.

| ms, in four rounds on eight cores of a virtual machine | one thread | four |
| --- | --- | --- |
| reading 165 files of 1 MiB ahead | 913; 487; 464; 586 | 225; 124; 148; 179 |
| staging 330 files that the kernel has, in a new view | 323; 348; 146; 384 | 82; 97; 109; 88 |

On two busy cores there was no difference beyond the noise. The small Day was not run with this change.

Starting the step beside the reading was considered again, and [left](standing-by.md#options): it would bring back the waits that made runs void.
