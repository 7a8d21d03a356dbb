# Builders stand by for a generator's next run

## The problem

In two Days on 1,000 builders, configure staged for 186 and 307 ms around the median build. A benchmark had said 4 ms on a warm builder, so we took those builders for cold ones.

Most were not. They were *stale*. Some 35 runs are under way at any time, and each holds its view for 5 to 12 s. So the builder that comes free has a view from 35 commits ago, and one commit in 20 edits a hundred directories. Each changed directory is fetched, and then listed anew through FUSE. Placement took a tree to last 4,000 runs, which holds for its bytes but not for its listings, and did not know that a view can be in use.

These are Day's own trees, with the store in memory. Both machines had other work. A round trip through FUSE costs more between the cores of a virtual machine.

| the builder has | mean staging, ms: one core | eight cores of a virtual machine |
| --- | --- | --- |
| nothing | 323 | 1,358 |
| the files, but its view is in use | 181 | 727 |
| a view from 100 commits ago | 133 | 316 |
| from 34 | 75 | 226 |
| from 8 | 39 | 43 |
| from the last | 25 | 29, and 15 at the median |

## Options

| option | verdict |
| --- | --- |
| Read ahead beside the step | Not built. It hides the listing in the fake tool's sleep, and a real generator on one core would gain nothing. The step would again depend on its builder for thousands of round trips, which is [what made runs void](reading-ahead.md#before-every-link). Directories must be fetched before the start in any case. |
| Keep 40 builders current with every commit | Not built. That is 40 catch-ups for each run. |
| Only mend the estimate | Too little: see below. |
| **Each run has one more builder prepare its tree** | Chosen. That is one catch-up for each run, as before, but no build waits for it. |

The prefetch names the generator's sample, so the builder takes the directories and the [habit](habits.md), and reads those ahead into an idle view. Two builders stand by, and as many more as are taken in half a second. None does while runs seldom overlap. A builder of 0.10 finds no inputs in such a prefetch, and does nothing.

A model drove the real dispatcher with runs of 5 to 12 s, on builders that keep views as real ones do, and report random loads. It counts 1.3 ms for each commit behind, and 180 for a new view.

| 143 builders, 1,000 runs at 4 a second | new views | commits behind: p50; p90 | mean staging, ms | prefetches |
| --- | --- | --- | --- | --- |
| before | 60 | 42; 86 | 76 | 0 |
| the estimate knows of views | 54 | 38; 66 | 68 | 0 |
| and builders stand by | 14 | 3; 24 | 17 | 961 |

With 4 builders at 1.2 runs a second, as in the small Day, the mean fell from 47 to 15 ms. With 143 at 40 a second it fell from 179 to 70. The runs that stay far behind have left a standby for a calmer builder.

With real builders, on eight cores of a shared virtual machine, configure staged in 21 ms around the median build, and in 55 before. For the four slowest builds it was 247 and 545. That was one run of each: 130 builds at 3 a second, on 8 builders and 12,000 steps, with every edit turned into a comment. Other changes and other work differ between the two, and the steps' own overrun halved as well, so it shows little more than that the parts work together.

**What it costs.** About twice as many builders get the generator's directories and habit: 59 in place of 26. A warm storm of 80 builds of 8,000 steps, on eight cores, took 5.6 and 6.5 s with standbys, and 6.2 and 6.1 s without. What is left before the start is four or five round trips to the cache, one for each level of changed directories and one for the changed files.

## A step takes over its view

A lease that came while its inputs were being read ahead found that view held, and filled a second. For a packaging step of 330 files in as many directories, that took 49 to 58 ms in place of 8 to 14, and 212 to 362 on the virtual machine. The step now ends that reading, and takes the view with all that the kernel has of it. The fetching goes on, since the prefetch may be for a variant.

**Tests.** `TestAGeneratorInDemandFindsAViewOfARecentCommit`, `TestAPrefetchWithASampleTakesOnlyItsReadSet` and `TestAStepTakesOverTheViewThatIsBeingReadAhead`.

## The second run of all

An edit of a comment had become 0.1 s slower on one machine. A developer of the client traced that to the second configure, which is the first with a habit: nothing said that the kernel had what the first had read, so it was all read again. A run that offers a sample now reads its own view ahead, after its result is recorded. With Day's tree, the second run staged in 9 and 12 ms, where it had taken 75 and 91. The test is `TestAGeneratorsFirstRunLeavesItsViewReadyForTheSecond`.
