# Keeping a step's copies for the next

## The problem

One machine ran about 1,100 fake compiles a second. A profile of a cold build of 6,000 steps, with steps
[placed by their inputs](placement.md), showed the processors 77% busy throughout and most waiting tasks on
[the mount lock](mount-lock.md). Of 15.5 ms of CPU for a step, about a third was the overlay:

| | ms a step |
| --- | --- |
| looking up 200 headers through it, and opening them twice | 1.4 |
| mounting and unmounting | 1.3 |
| the kernel's deferred freeing, and its waits for every processor | 0.8 |
| removing the delta and the work directories | 1.1 |
| linking deltas and layers | 0.7 |

A compile whose headers are one merged directory still had three layers: its delta, a kept delta, and the base of that.

## Options

| option | verdict |
| --- | --- |
| Flatten stacks that recur | Not built. A module's 30 compiles would pay for 200 links to save one layer of three, and every row above would stay. |
| Keep the overlay mounted for the next step with the same layers | Not built. A module's compiles run at the same time, each in a mount of its own, so the next step has other layers. Patching through the mount is the chosen design with an overlay added. |
| Hard links that the step cannot write, or read-only mounts of input directories | Not built. Steps that edit an input, or write beside one, would start to fail. |
| Real-time priority for init, so that a woken holder of the lock runs at once | No figure. It needs `RLIMIT_RTPRIO`, which the test machine does not grant even to root. |
| **Private copies that stay, and are reshaped for the next step** | Chosen. |

Copies are bound at `/build`, and a cell keeps that mount for the next step in the same directory. Such a step takes no mount lock at all.

## Making copies cheap

A compile differs from the last one in its berth by about 20 files and 10 directories. Deleting and creating those would meet
ext4's [search past freed inodes](staging.md#wrong-guesses). A pool of spare files would need renames between directories, which
share one mutex for the whole file system. So an unwanted entry is renamed within its directory and overwritten.

A first copy of 200 files and a tool costs more than an overlay. So it is made only when 4 of the last 16 steps had inputs within a
quarter of these. Copies that a step spoils are a debt, which later steps work off under overlays.

In a cold build of 16,000 steps, 11,941 compiles found copies within 40 entries of their own. Another 2,599 had to replace
an area's 80 headers, 442 made new copies, and 256 got an overlay. Reshaping took 2.0 ms a step, and the look afterwards 0.7 ms.

## What a copy must forget

| what could pass to the next step | what prevents it |
| --- | --- |
| bytes, mode, times, attributes, links or names of an input | Each moves its change time, and then all the copies go. A probe at start-up checks that no change hides within one tick. |
| bytes swapped by `EXT4_IOC_MOVE_EXT`, which is not meant to move a time | The seccomp filter refuses it. |
| bytes written through a mapping | Only ext4 keeps copies. tmpfs may not time such a write. |
| access times | Berths have `FS_NOATIME_FL`. |
| new files, and a directory's times and attributes | A directory whose change time has moved is listed, emptied of them and stamped. If its mode, size or flags differ, all the copies go. |
| the order of a listing | ext4 lists by a hash of the name. XFS and Btrfs would show the directory's past. |
| an input that is also an output, linked into the cache | It is not adopted. |
| damage from outside | As for [other copies](builder-damage.md#copies). After a visit, they are also examined before they are reshaped. |

The price: the rule that a step runs again if it changes a copy during a visit now reaches larger steps. And a
directory's size can still show that it once held more inputs, as a layer's does.

The watchdog would have measured the copies every 100 ms. It now spaces its looks at the disk by the size of the limit.

## Figures

An otherwise idle machine of 32 cores, 8 builders of 32 slots, 7bc9927 and 7f183e8 alternately. The scripts are 3,000 steps of
`cat inc/*.h src.c | sha256sum >out; sleep 0.05`, one recipe after another on a new cluster, timed over the whole command.

| | overlays | kept copies |
| --- | --- | --- |
| `load main --steps 16000`, cold, s | 16.4, 13.9, 14.4 | 10.2, 10.6, 10.3 |
| CPU of its builders and steps, s | 285, 269, 279 | 200, 204, 201 |
| CPU of its schedulers and caches, s | 48, 47, 48 | 31, 33, 34 |
| scripts with one shared directory of 200 headers, s | 3.14, 3.07, 2.97 | 2.54, 2.52, 2.71 |
| with the same 200 as separate inputs | 3.67, 3.35, 3.42 | 3.04, 3.16, 3.24 |
| with a random 200 of 1,000, too unlike for copies | 4.42, 4.44, 4.58 | 4.61, 4.86, 4.82 |
| `load trivial --steps 12000`, steps a second | 4,894, 5,119, 4,953 | 5,192, 5,154, 5,101 |
| `load chain --steps 300`, ms a hop | 5.56, 5.39, 5.34 | 5.90, 5.68, 5.96 |

Short builds gain less, since each slot first makes its copies. With 6,000 steps, and before the mount was kept, one pair of profiled runs gave 5.5 and 5.0 s.

## Wrong guesses

I hoped for twice the rate, and got 1.4 times. The tool's own 5.5 ms are now the largest part of a step.

I expected a hop to gain from having no mount. It lost 0.4 ms in that series, and the random headers lost 7%. Neither has been traced.
Chains alone, on a busy machine with a nearly full disk, gave 9.2, 8.7 and 8.8 ms before (1579fb5) and 7.8, 8.8 and 8.5 ms after.

## The bounds as built

Up to 7 entries of 3 MiB in all are always copied. So are up to 1,024 entries, if the copies of several recent steps would be [cheaper to reshape than an overlay](unlike-compiles.md). Kept copies serve again only if the step left
the change time of each alone, and all that it added is removed first. Unused ones take at most an eighth of `cache_bytes`, or of `step_disk_bytes` if that is less, and one step's
take at most a 32nd of that. A change to a copy is taken for the step's own, unless another program listed the work directory meanwhile. Then the step runs again under an overlay.
A `noatime` mount hides such visits, so there every step gets an overlay.
