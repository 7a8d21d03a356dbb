# One edit on an idle cluster

**The problem.** A build of 40,000 steps with one edit added 0.22 s, against a target of 0.13 and a floor of 0.045. **The target is still missed.**

## The timeline

A scratch program had timers in about 50 functions of client, scheduler and builder, all writing to one file. These are medians of 11 edits on 32 cores, in ms, with the five runs taken out.
Each column is one cluster, the two in turn on one machine.

| stage | before | after | floor |
| --- | --- | --- | --- |
| from `exec` until hashing begins | 21 | 9 | 2: a small Go program |
| hashing 46,000 files | 45 | 50 | 22 |
| upload | 9 | 6 | 2 |
| acceptance, and staging configure | 11 | 8 | 2 |
| sealing, storing and recording its recipe, and evaluating up to the compile | 22 | 21 | 4 |
| staging four steps | 21 | 15 | 2 |
| storing and recording them, the build's end, and the client's exit | 35 | 33 | 7 |
| **in all**; least and most | 164; 160 to 188 | 142; 134 to 173 | |

The runs themselves add more. Each short one takes about 4 ms beyond its nominal time, with the tool's own start. Configure took 156 ms, where its best of five outside a sandbox was 123.
In a profile, a fifth of its time is opening paths through a new overlay, and another fifth page faults.

`load main` times the first real edit after a cold build, when configure took 194 ms. It gave 0.229 s after the changes, and 0.292 before. An earlier run before them gave 0.212, but counted configure as 180 ms.
So that figure varies by more than all these changes gain.

## What each change gained

| change | by itself |
| --- | --- |
| Hashing begins in a package's `init`, beside the start of 170 other packages and the connections | 67.9 to 56.5 ms until the sources are hashed (medians of 15, alternately) |
| An upload finds files among the directories that it has listed, and makes no index | 2.3 ms |
| An urgent step's large directories are compared or copied on idle processors | 6 ms over four steps, and none on a builder of one core |
| No marks are asked for an upload's last few files | one of five round trips, by count |
| A directory is encoded on the stack | a fifth of the client's page faults had been there; no time was measured |
| Each reader has its own credentials | 60.0 to 56.5 ms, which is near the noise |
| Readers number small files in blocks | none in time (55.6 against 56.5); it had been 1.5% of a profile |
| zstd's encoders come from a pool | none for the client: its write took 3.0 and 2.9 ms |
| A section stays unchanged if only its directories' digests differ | none at first, since the short way to a listing missed paths that begin with `./`. Then about 4 to 2.7 ms, on busy cores |

**Wrong guesses.** That the client's exit takes 14 to 19 ms: it takes 4, and the rest is the build's last commit and its confirmation.
That the scan is short of threads: with 12, 16, 24 and 31 readers the command took 64, 60, 57 and 64 ms. It keeps only about 11 cores busy, and I did not find out why. ([Its readers stood in line](scanning.md#readers-that-stood-in-line).)
`quarry up`'s limit of eight threads for a builder was not varied. No stage of a builder has more parallel work than that.

Two thirds of the program's start are libraries' `init`, none over 0.6 ms. A second program for clients would avoid them, but the head start hides most of it.

Since recipes check the URLs of fetches, the head start waits for `net/url`, which Go initializes late. It now begins about 4 ms later (one trace of each, on busy cores). That is not mended.

## Files that have left the page cache

In the first Day on 1,000 builders, a client's CPU followed its machine's wait for the disk: 0.9 s at 1%, and 2.2 s at 35%. Such builds lost 1.5 s outside the cluster, and calm ones 0.25.
Each reader waited for one small file at a time. A loop in C over 45,000 files and 300 MB, in seconds, one run each:

| | none in memory | 85% in memory |
| --- | --- | --- |
| 8 threads | 0.93 | 0.22 |
| 32 threads | 0.69 | 0.11 |
| **8 threads that read with `RWF_NOWAIT`, and come back for the rest of a directory** | 0.42 | 0.13 |

The last costs a warm checkout no further call. On five busy cores the client went from 1.45, 1.04 and 1.05 s to 0.62, 0.50 and 0.77 with none in memory, and from 1.68, 0.33 and 0.46 to 0.40, 0.22 and 0.28 with 85%.
Files that a recipe lists one by one are still read in turn.

The likely cause on the farm is that its virtual machines drop idle pages. `load day --page-in` asks for a checkout's files 4 s before its build, since a new checkout is in memory. The report says how much the clients read from disk.

## The storms

They are bound by CPU, and these changes save little of that. Warm storms took 16.0 and 10.0 s before them, and 11.7 s after, with a host that was short of processors. The first and the last had just made their checkouts.
The best took 270 CPU seconds: clients 128, steps 64, builders 47, schedulers 18 and caches 13. Seven seconds of 32 cores are 224.

Two ways to spare the clients their reads were rejected. [Git's index](scanning.md#gits-index) can hide an edit. A stat cache for all of a user's checkouts would gain only because a storm's are hard links, as no engineer's are.
