# Verifying what a step read

## The problem

A test changed 16 bytes of a builder's cached file with no event and no change of time. The next step's output was made from them, and stayed in the trace.
[The guard](builder-damage.md) hears only of writes, and the scrub that looked for rot needed 3 to 45 minutes for a pass. So the check must come after a step's
last read and before its report. Configure and the last link are on every build's critical path, which has 0.25 to 0.4 s to spare in all.

## The checksum

One thread, files in the page cache, the best of three. Each file is opened, examined, read and closed. Milliseconds:

| | 40,000 files of 7.5 KB | 300 files of 1 MiB |
| --- | --- | --- |
| reading alone | 175 | 12 |
| **CRC-32C** | 188 | 23 |
| xxHash | 192 | 27 |
| SHA-256 | 323 | 179 |
| CRC-32C through a mapping | 449 | 42 |

CRC-32C is in the standard library, and is taken from the bytes in memory when their digest is. It need not resist an attacker, since no step can write to the cache.
[CRC-32 has since replaced it](unlike-compiles.md#options).
For small files the choice hardly matters: the system calls are the cost.

## Which files, and when

| option | verdict |
| --- | --- |
| Every input, after each run | The simplest, and it would have removed inotify. But it costs each configure 0.2 to 0.4 s of CPU, and each compile of `quarry ninja` too, since those see the whole tree. It remains as the fallback. |
| Before the run, or by access times | Not built. The first misses rot during a run. An overlay does not move the times of its lower files. |
| The files that were opened, after the run | Built first (`003d73c`). Since Linux 6.10 inotify reports an open through an overlay to the lower directory, for a copy-up and an exec too. A probe at start-up checks that. |
| **Each file once it is closed, and at the end those that are left** | Chosen (`3a6d8fe`). |

A builder held to one core of a busy machine, with 3 cache nodes. Milliseconds from the end of sealing to the report:

| step | no verifying | after the run | on close |
| --- | --- | --- | --- |
| reads 330 files of 1 MiB, and ends | 0.5 to 1.8 | 29 to 31 | 34 to 35 |
| the same, but ends 1 s later | 1.0 to 2.1 | not run | 1.9 to 2.0 |
| reads 40,000 files of 300 MB, and ends | 0.6 to 6.9 | 373 to 393 | 25 to 90 |
| the same, but ends 1 s later | 1.0 to 3.3 | not run | 0.6 to 1.8 |

The work has moved, and has not gone. With one core to share, the step that reads all 40,000 files ran for 1.6 s in place of 1.1.
For a step that reads 800 of them, verifying was 9% of the builder's CPU.

On a quiet machine of 32 cores, three alternating runs of `tools/load`, with `f08a7e6` first. Other changes came between the two as well.

| | before | after |
| --- | --- | --- |
| 20,000 trivial steps, s | 4.76, 3.56, 3.57 | 3.44, 3.61, 3.64 |
| a hop, ms | 5.53, 5.17, 4.67 | 5.54, 6.14, 5.37 |
| a cold build of 12,000 steps, CPU s of builders and steps | 160, 144, 134 | 161, 165, 159 |

So a fake compile costs about 12% more, probably for reading its 200 [kept copies](kept-copies.md) again. Copies are not watched, so all are read.

## Overflow

The guard took an overflow of its queue for damage, and the builder dropped its cache. With opens in the queue that would be common. Now the steps that were running
verify all their inputs, and each layer's entries are examined once more before it is trusted.

Overflows did turn out to be common, so opens now [come through fanotify](hearing-opens.md).

## Quarantine

Verified results need none. But nothing can verify the files that a step writes for itself, and they lie on the same disk. So rot puts in quarantine
what the builder recorded since that file was last right. A change that the kernel announced does not, since every run that overlapped it was discarded.
The builder sends an age and not a time, because its clock may be wrong. It repeats the finding in every message, so a failover cannot lose it.

## What went

The scrub, the hashing after a visit to the cache, the watches on adopted outputs, a look at each file as it is linked, and the 10-minute life of kept copies.

## What is left

The kernel can report a close late, if another process holds the step's memory at its exit. If a second step had closed the same file, and it rotted after that
was verified, the first step's result would count. We saw no way to close that gap but to verify everything at the end.

## Wrong guess

That mapping a file would beat reading it. It took twice as long, for small and large files alike.

## What it asks of the kernel

The builder learns which files were opened through inotify. That takes one instance, and a watch for each directory of its local cache. One user's builders take at most half of `fs.inotify.max_user_instances`.
Without an instance or enough watches, before Linux 6.10, or when the kernel drops events, it verifies all of a step's inputs, or all that a workspace step looked at.
That is as safe, but slower: 40,000 files take about 0.2 s of processor time.
