# Copies that are compared before they serve again

A guarded builder now compares only what it [does not know to be untouched](untouched-copies.md).

**The problem.** With [views for compiles](builder-cost.md), a cold build of 40,000 steps took 44 s on 32 cores. Release 0.7 took 28 s. On four cores the same change had seemed to cost nothing.

A profile of every process and kernel thread on five cores gave the overlay about 5.5 of a compile's 15 ms:

| | ms a step |
| --- | --- |
| a new overlay inode for each of 200 headers, under the machine's one lock for its hash of inodes | 1.5 |
| listing directories through the overlay and FUSE | 1.0 |
| the builder's answers and notices, and the wake-ups for them | 1.5 |
| mounting and unmounting | 0.8 |
| the kernel's deferred freeing | 0.6 |

Each unmount also waits for every processor. On a busy machine that left five cores 63% idle.

## Options

| option | verdict |
| --- | --- |
| New copies for each step | 27 s for 3,000 short steps, against 10 s with views. That is why views were chosen. |
| Keep copies, and trust their times of change | Wrong. A tmpfs moves no time for a write to a mapped page that was read first. |
| Keep copies, and hear of changes by fanotify | Not built, though it would cost almost nothing. `touch -a` is reported as a read, a change of flags not at all, and a file in flight between sockets closes late. Each gap would need its own patch. |
| Keep the overlay mounted, and place directories by renames that it records as redirects | Not built. Init would have to make the renames, since the builder may not wait for its own server. Each new directory would still cost three round trips. |
| Bind views read-only, and run a step again if it writes | Not built. A mount for each directory, and steps could tell. |
| **Keep copies, and compare them in full** | Chosen. It trusts nothing, needs no privilege, and works on every kernel. |

After a run, the builder moves the inputs to the cell's attic, which steps cannot reach. The next step gets the idle cell whose attic is most like its inputs.
A file or directory comes down only if its bytes, mode, links, size, blocks, times, flags, attributes and listing are those of a new copy. All else is written anew.
Bytes are compared with the blob's own, since a step could forge the packs' checksum. The tmpfs is `noatime`, or reading would spoil every copy.

`TestNoChangeToACopyReachesTheNextStep` makes 35 kinds of change, most with the times put back. [Four of them](bugs/past-a-copys-end.md) passed at first.

Guarded and unguarded builders have one bound again: 1,024 entries and 8 MiB.

## What it gains

A quiet machine of 32 cores, 8 builders of 32 slots, `load main`, old and new in turn. The new version also stopped holding a lone large build to two starts at a time.

| cold build | overlays | compared copies |
| --- | --- | --- |
| seconds | 43.9; 43.0; 47.1 | 23.1; 24.1; 24.0 |
| builders and supervisors, ms a step | 8.7; 8.8; 9.7 | 7.3; 7.6; 7.6 |
| steps and the kernel, ms | 15.0; 14.7; 15.7 | 5.2; 5.4; 5.3 |
| caches and schedulers, ms | 3.7; 3.7; 4.0 | 1.7; 1.8; 1.8 |

The copies alone, in one run of 3,000 steps on five busy cores, took the time from 30 s to 9 s, and builder, supervisor, step and kernel together from 15 ms to 10.

## What it costs

- A step that reads few of its inputs pays for all. With 210 scattered headers that it never opens (`load headers`), the builders took 6.4 ms in place of 2.0, in one run each.
- Staging is on the critical path: about 6 µs for each entry that is kept, and 15 for a new one. A build with one edit stages for 20 ms in place of 7. Its steps should run faster by most of that, which was not measured.
- An idle cell holds up to 16 MiB for five minutes, and a compile's about 5. The builder keeps up to 48 MiB of bytes to compare with.
- Reading a file no longer moves its time of access.

## The floor

A fake compile of 1.4 s with sources of full size, 32 at once, cost builder and supervisor 6.8 ms in one run on busy cores. Comparing took 2.1 ms of that. Half of it is reading 4.4 MB twice from memory, and the rest six system calls for each file.
Writing and removing what differs took 0.9 ms. A trivial step costs 1.4. So this design cannot go much below 5 ms, and only hearing of changes could.

| a smaller change | before | after |
| --- | --- | --- |
| Set times and owner by descriptor, and unlink before any `stat`. `load headers`, builders' ms | 7.8; 7.9; 8.4 | 7.7; 7.6; 8.6: nothing that shows |
| Give a builder's timers one phase, and test its disk without making a file. An idle builder's ms a second | 11.3; 11.9; 10.9 | 8.9; 8.7; 8.6 |
| Stream blobs of 2 to 4 MiB to their packs. A builder's seconds to fetch and serve 330 MB | 1.73; 1.64; 1.46 | 1.15; 1.14; 1.07 |

Two changes were not measured apart: streaming from 512 KiB, and giving a step under an overlay a cell that last had one, which spares it an unmount.

Two thirds of the idle cost is Go's scheduler and monitor thread waking up. An idle builder has 14 threads and 69 MB of its own, and its supervisor 7 and 33 MB.

## Large trees

With a million distinct files on a local cluster, the first step took the builder 4.9 s of processor time. After each of three edits it took 201, 16 and 17 ms.

The cold generator still takes 1.5 s of one core: 0.58 s to decompress its 300 MB, 0.25 s for SHA-256, and 0.2 s to write. [Only starting early](views.md#fetching-ahead) would avoid that.

## A wrong guess

I had judged views by the total on four cores. A lock of the whole machine costs little there, and doubles a step on 32.
