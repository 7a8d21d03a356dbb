# What an ordinary build costs its evaluator

**The problem.** With [rebuilds met once](following.md), the rest of evaluation is the 49 builds in 50 that change little. Each took 60 ms of a processor, and twice that on the farm's machines. Nearly all of it was misses of the processor's cache.

`BenchmarkEvaluatingADay`, in `tools/load/standin`, plays 200 commits of Day against the evaluator alone, on one processor. These are single runs on a busy machine, in ms. The first build of a rebuild, which no change touched, fell by a fifth too, so about that much of each gain is the machine.

| | before | after |
| --- | --- | --- |
| a build that waits for under 1,000 steps: median | 57 | 30 |
| one that inherits the end of a rebuild: median; mean | 82; 102 | 49; 71 |
| from configure's result to the first want: median | 12 | 4 |
| the first build of a rebuild | 1,180 | 940 |

So inheriting meets its target of 120 ms, and not that of 30. The shard, the owner and the cache's client are not in these figures. With them, and with the first builds of rebuilds, 89 evaluations of a `stand-in-day` at 2.5 builds a second took 7.9 s of CPU, against 9.8 s before these changes and those of that entry. That is one pair on four busy cores. An earlier pair at 3 a second, where the cores were full, showed no gain.

## The changes

They went in together. Each gain is its part of the two profiles, in ms a build.

| change | gain |
| --- | --- |
| A fan keeps what its hits were judged by: the earliest epoch and stamp, and the rules of quarantine. A build with the same rules takes all members without a look at any. | 13 |
| The longest steps of a recipe are ranked once for each rebuild. Any edit of a header used to hash 40,000 names before its first want. | 5 |
| No fan is made of a page that only one build has had. Making one fetches its page ahead, and seldom searches for twins. | 3 |
| A page remembers a large merge without its directories, once those are stored. | 2.5 |

What is left is flat: 1,300 libraries at about 10 µs each, and the steps that have changed.

## A regression that was only one build

Release 0.9 had built 40,000 listed steps with nothing to run in about 0.1 s, and we seemed to take 0.16 to 0.24. Side by side on 32 cores, the medians of `load listed` were 0.156, 0.171 and 0.146 s for 0.9, and 0.167, 0.135 and 0.144 s for ours. So the machines had differed.

But the *first* cached build took 0.22 to 0.30 s against 0.16 to 0.22, since it makes all the fans. Its evaluation took over 100 ms. After the third change above it took 25 ms, in one run on four cores.

It is not all gone. In a later series on 32 cores, with durations × 0.002, the first cached build of `load main` took 0.110 and 0.103 s for 0.9, whose third run printed no figures, and 0.162, 0.209 and 0.126 s for ours. The host was short of processors in all but the first of 0.9's.
In the evaluator alone, the second build of a recipe takes 50 ms, of which half is making fans, and each later one 14. Making a quarter of the fans in each build would only spread that cost, so it was not built. Two smaller causes are mended:

| change | gain by itself |
| --- | --- |
| Fans are made in one reused draft. | 56 and 60 ms to 49 and 50 for that second build. Over a Day, 200 MB of the evaluator's 2,400 MB of garbage, and 4% of its time. |
| A large recipe is searched for `quarry:no-git` on several threads. | One thread had taken 14 ms for each 90 MB, before the parsing began. The gain was not timed. |

`load headers` took 1.02 s in one run of that series, against the 0.65 that it must keep. Sealing a quarter of that recipe takes as much CPU as in 0.9: 1.06 to 1.15 s, against 1.05 to 1.18. So the host may be the cause, but no quiet run shows that.

A page is now fetched ahead only once an eighth of its steps have been begun. The libraries of a long page had passed the old threshold of 8 by themselves. That took a Day's evaluation from 14.4 and 15.1 s to 13.8 and 14.7.

## A rebuild's first wants

Nine of Day's builds in ten wait for a rebuild, and so for the 135 ms that its first build took from configure's result to the longest compile's want. A trace of that build's calls, with stand-ins on four busy cores, gave these times in ms for two rebuilds:

| | before | after |
| --- | --- | --- |
| fetching and reading 487 pages of 11 MB | 54; 68 | 27; 27 |
| walking to the 192 longest steps | 37; 19 | 8; 12 |
| storing their 1,500 merged directories | 22; 17 | 11; 7 |

The machine was calmer for the second column, as the unchanged middle row shows. So only these count as gains:

| change | gain by itself |
| --- | --- |
| Merged directories are written without asking for marks, and up to a mebibyte without asking at all. | Two of three round trips, each to all cache nodes. |
| A variant of a page finds its changed steps by the numbers of their references. | Comparing them in full had been 9 of the 35 ms before the first want, in the evaluator alone. |

| not built | why |
| --- | --- |
| Send only the 16 longest paths first | A path is estimated through the first link that needs a library, which may not be the slowest. Some 80 compiles take the longest time, and any may be critical. |
| Make the new pages from their siblings by replacing one digest, and check them by their hashes | It would save a round trip and 11 MB, perhaps 30 ms, for a guess that only an edit of a widely used input fits. |
| Larger tables of consumers | I guessed that collisions often hide the critical step. In three seeds, the first step to miss the first wants had over 6 s of slack. |

## Half a million steps

With 500,000 steps each ordinary build took 1.0 to 1.4 s, and its first want left at the end. The recipe's pages weigh about two thirds of their table. A table keeps two generations, and values that were only used again filled one as new ones do. So a generation ended in the midst of each build, and took along the pages that the next was about to use.

| option | why, or why not |
| --- | --- |
| A larger table | Day would fill it with pages that nobody uses again, for the collector to mark. |
| Forget the oldest value, as far as the limit calls for | Tried. Each pass begins with those, so 5% still missed in the test. |
| **Only new values fill a generation; beyond that, forget the newest of the old** | Chosen, for pages and fans. |

Such a build now takes 0.23 s, and its first want mostly leaves after 7 ms.

The added wait of one edit is still untimed. `load main --steps 500000` printed nothing within four and a half minutes on 32 cores.

## The round trips of a build

| from | to | in turn |
| --- | --- | --- |
| acceptance | configure's want | one fetch, of the checked-in recipe |
| configure's result | the first compile's want | two fetches: the recipe's root, and its new pages. After an edit of a header, also one upload of merged directories |
| the last result | the end | one question about the outputs |

Stamping the sources happens while configure runs. The fetches and the upload now ask two cache nodes at once. Each could only go if its bytes came with a fact or an answer, which would save 3 ms apiece of a median of 1,360. The 30 and 90 ms that the farm showed for the first two were mostly waits for a processor, and the 20 MB of pages that an edit of a core header changes.

## Git's index is still not used

A guess from the index could save at most the hashing, which is 0.10 to 0.13 s of that median. It needs provisional builds in the ledger, the leader, each listing and the keys, so that nothing reports a build before its client has checked every byte. Staging, storing and recording lose 0.38, 0.22 and 0.20 s in the same Day, and Day misses its target by 0.96 s with or without it. So it was not built.

## The other commands

One run each, on a cluster that had built the fake monorepo, all on four busy cores. Those not named took under 0.15 s.

| command | s |
| --- | --- |
| `get` of 46,000 files | 4.0 |
| `compare` | 1.6 to 1.9 |
| `pin` | 1.2 |
| `timeline -o` of a cold build; without `-o` | 0.7; 0.4 |
| `steps`, `wait --events`, `replay` | 0.5 to 0.6 |
| `wait --reports`, `trace --all`, `put` | 0.3 |

`get` is the worst, and `cp -r` takes 1.2 s for that tree, with no sync. I tried to have each writer sync 32 files together, with and without starting their writeback first. In three rounds on busy cores, that took 4.7 to 6.2 s and 4.6 to 5.2 s, against 4.0 to 7.5. Nearly all is the kernel's processor time, so it was dropped.
