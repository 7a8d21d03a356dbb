# Compiles of unlike modules

## The problem

On a farm, a builder gets some 40 compiles of a rebuild, nearly all of different modules and areas. They share only half of their headers, so they never met the
[rule for kept copies](kept-copies.md#making-copies-cheap), and each got an overlay. A builder set to one processor was given 15 such rebuilds of 40 fake compiles. Its own CPU went 16% to
linking deltas and layers, 15% to clearing them, 10% to verifying and 6% to writing fetched headers to its disk. The tool also pays for each look-up through the overlay.

Other work kept the machine's load average between 100 and 500. So the programs that are compared ran at the same time, and the figures are CPU time.

## Options

CPU for a compile in ms, with its sandbox and tool. Each line of figures is one run side by side, so compare only along a line.

| option | without | with | verdict |
| --- | --- | --- | --- |
| Copies for inputs that differ by up to a half, and CRC-32 | 28.2 | 18.9 | The first trial. |
| Fetch small files into memory, however many | 15.3 | 14.1 | Chosen. Steps that arrive together share the fetch through the claims that files on disk have. |
| Copies for any inputs of up to 1,024 entries, with steps that each list a random 200 of 1,000 headers | 31.6 | 26.4 | It won here, though it had [seemed to lose](step-cost.md#a-second-profile). But it would overwrite 1,000 files where a cached layer costs nothing. |
| **Copies if reshaping is estimated to cost less than an overlay, among sets of like size** | see below | | Chosen. An overlay is put at 128 files written, and half a file for each entry. |
| A timer slack of 1 ms for the thread that monitors Go's scheduler, which was 9% of the builder | 12.7 | 12.5 | Set from outside, and not built: it needs privilege and knowledge of the runtime. |

A small file that has been pushed out of memory goes to the disk at its second fetch. Otherwise a repository with more than 16 MiB of headers would be fetched over and over.

The checksum is now CRC-32, which Go computes by carry-less multiplication in one stream. On 400 MiB that were not in the processor's cache it took 23 and 25 ms, and CRC-32C 68 and 72. On cached bytes they are nearly equal.
A kept copy of a tool is never in that cache.

Two smaller changes came with it. A step is reported while the cache adopts its outputs, and whoever needs one waits for that. And the timers that verify closed files fall together for all steps.

## Figures

Before `090a5a7`, and at `1a0b62c`. Every run is listed.

| CPU of the builder, its sandbox and the steps | before | after |
| --- | --- | --- |
| a compile of another module, ms | 29.3; 29.0; 31.5 | 20.5; 19.7; 20.9 |
| a step that lists a random 200 of 1,000 headers, ms | 34.0; 34.5; 36.4; 34.3; 31.7 | 28.8; 28.6; 27.4; 28.6; 27.4 |
| a step that lists 30 new small files, ms | 14.5; 14.9; 15.4 | 9.3; 10.4; 9.7 |
| in turn: `load main --steps 16000` on 16 cores, s | 194; 219; 216; 228 | 180; 214; 203; 210 |
| its wall time, s | 18.9; 22.0; 21.0; 26.2 | 18.0; 22.7; 30.3; 21.8 |
| in turn: 12,000 trivial steps, s | 60.6; 55.3; 60.4 | 58.1; 56.9; 60.9 |

`BenchmarkCompilesOfUnlikeModules` has the first shape, with steps that read no header. One at a time, a step took 14.5, 15.0 and 16.9 ms with the old rule, and 7.5, 7.0 and 7.5 with the new.

One machine gains little, since nearly all of its compiles got copies before too. There a compile costs the builder about 4.4 ms: 1.2 for reshaping, 1.0 for examining and verifying
the copies, and the rest in gRPC, Go's runtime and the call to the sandbox. Nothing in that stands out any more.

In three of five runs, the old program took 46 to 82 s for the 2,000 steps with random headers, at its usual CPU. The new one took 9 to 20 s. The likely cause is [the mount lock](mount-lock.md),
which other clusters on the machine shared, but that was not shown.

## Other shapes

One builder on 16 cores, before these changes. Single runs of `quarry timeline`.

| step | ms |
| --- | --- |
| stage a directory of 40,000 files: with none of them; with the last commit's | 650 to 700; 4 |
| stage 40,000 listed files that it has, in 400 directories: the first time; after an edit | 150 to 190; 20 |
| the same in one directory, which only one thread can fill | 1,330; 45 |
| stage 400 files of 1 MiB: with none; with the last commit's | 390 to 420; 3 |
| store 10,000 small files; stage them for the next step; and for each step after that | 170 to 280; 43; 0.6 |
| store one file of 1 GB, of which hashing is about 900 | 3,000 and 5,700 |

What is left of these is mostly the kernel's: links, new inodes and fresh pages. Two trials were dropped. Hashing each part of a large output while the next is read took 200 MB
from 186 to 161 ms, which is 4% of storing it. Keeping the cache's directories in one block group saved about 6% of a cold staging's CPU, which was within the noise.

## Wrong guess

That a directory which is passed along a chain would move between builders, since placement follows only large files. A lone step follows its build's last one, and on a busy cluster of 8 builders all nine steps stayed on one.
