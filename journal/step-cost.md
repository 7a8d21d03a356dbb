# The cost of a step

## The problem

A cluster on one 32-core machine ran 1,400 to 1,900 trivial steps a second, and a third of its cores were idle. A compile of
the fake monorepo cost 21 ms of CPU. The figures here come from `tools/load` under `perf record -a`, on ext4 without a journal,
mounted with `discard`. Other work shared the machine, so single runs differ by 20% and more. Pairs were run side by side.

The idle cores were waiting for the disk. On that file system, freeing a directory's block waits for a discard, and each step
freed four directories or more: its upper directory, the three that an overlay makes, and those of its delta.

## Not freeing directories

| option | verdict |
| --- | --- |
| Upper and work directories on tmpfs | Not built. Nobody knows beforehand which step will write 5 GB, and running it again on disk would run an identity twice. |
| One lasting overlay, with a subdirectory for each step | Not built. It changes a lower layer under a mounted overlay, which the kernel calls undefined. |
| Deleting later, when idle | Not built. A busy builder is never idle. |
| Copy a few small inputs, and mount no overlay | Chosen. |
| Keep emptied directories, and rename them into place | Chosen. A directory is kept only if its mode, size and flags are as new, and its extended attributes are removed. |

With both, 8,000 trivial steps went from 1,889 to 2,896 a second. A step with an overlay still frees the kernel's three.

`BenchmarkTrivialStepWithATool` set the limit for copying, at 3 MiB:

| size of the inputs | 256 KiB | 1 MiB | 3 MiB | 8 MiB |
| --- | --- | --- | --- | --- |
| copied: ms a step, one at a time | 3.2 | 3.6 | 4.9 | 6.8 |
| overlay | 4.5 | 4.7 | 5.0 | 5.8 |
| copied: steps a second, 32 at once | 3,840 | 3,870 | 3,570 | 2,500 |
| overlay | 3,280 | 3,420 | 3,620 | 3,650 |

The price: [the guard](builder-damage.md) cannot tell who wrote to a copy, so a copy is as unguarded as the step's own files.
The cached file is still checked after it has been copied.

Reuse exposed a race. The result goes out before the unmount, so a berth could be cleaned and mounted again while the last
overlay still held it, and the kernel logged "workdir is in-use". The supervisor now closes a step's socket when its mounts
are gone, and cleaning waits for that.

## Not creating inodes

Without a journal, ext4 searches past every lately freed inode of a block group. One `open` took 0.9 ms in a trace, and the
cache's new files took 560 µs a step. The cache's directory was made before its parent got `FS_TOPDIR_FL`, so it shared a group
with whatever had just been deleted beside it. It now has a group of its own, and files of up to 16 KiB that are only copied stay in
memory. That, and a ballast against collections of a tiny heap, cut the builder's CPU from 3.2 to 2.1 ms a step.

## Deltas that recur

A compile's delta averaged 8 directories, 16 files and 3.5 whiteouts, since a module's headers resemble its neighbour's. The
rule that builds a new base once deltas have cost as much added 20 entries a step. It charged different trees to one base, and
then built a layer for whichever came last, which few steps used. Now a delta that is wanted twice becomes a layer over its base.
It serves only at the bottom of a stack, where its whiteouts can hide nothing else.

CPU for one compile, in ms, before and after all of these changes (6,000 and 8,000 steps):

| | before | after |
| --- | --- | --- |
| the tool, with the kernel's work in its calls | 8.0 | 7.6 |
| the builder's own code: staging, fetching, cleaning | 5.6 | 3.6 |
| init: namespaces and mounts | 1.9 | 2.1 |
| the supervisor, and tearing down the overlay | 2.3 | 1.9 |

The builder's gRPC and Go runtime take another 1.8 ms. About 2 ms of the tool's time, and 0.9 ms of the teardown, is the overlay
making and freeing an inode for each of 200 headers. Only a mount that outlives the step would avoid that.

## Slots

A slot was held until the outputs were durable. Now the builder says when only storing is left, and the leader fills the slot
then. At most as many steps store in this way as there are slots. Trivial steps a second, in alternating runs:

| slots on 32 cores | held until the report | freed for storing |
| --- | --- | --- |
| 8 | 1,489 and 1,592 | 1,840 and 1,813 |
| 32 | 3,636 and 3,769 | 3,708 and 3,406 |

I expected a third more with 32 slots, but there the processors are already busy.

## One hop of a chain

An init was started ahead of its request ([it now stays](mount-lock.md)), with its namespaces, `/tmp` and `/proc`, and the three mounts were removed as one tree.
That took a hop from 8.6 to 7.9 ms. A plain encoding for the request and for success, in place of JSON, and two goroutines fewer,
took the sandbox's median from 3.6 and 3.7 ms to 3.6 and 3.2 ms.

I had taken `cp` to cost 1.5 ms. It does in a loop on one core. After 5 ms of idleness, as in a chain, it takes 2.4 ms with no
sandbox, pinned to a core or not, so placing steps on cores was not pursued. The ballast makes no difference to a hop.

## Sharing the processors

Writing `pid_max` through the supervisor's `/proc` took up to 0.3 ms a step, because each PID namespace adds an entry of that name
to one hash chain. Through the step's own `/proc`, which is then made read-only, 3,050 steps a second became 3,229 and 3,169.

With a session for each sandbox, 256 slots ran 3,752 and 3,762 trivial steps a second, and 2,971 without (that run also held slots
until the report). Without sessions the schedulers and caches take 1.5 to 1.8 times the CPU, probably for smaller batches. Sessions
were given up so that small builds get processors beside a large one.

## A second profile

`perf record` with kernel stacks at 005dc80, on 16 cores with 4 builders. CPU for one step, in ms:

| | a fake compile | a trivial step |
| --- | --- | --- |
| the tool itself | 5.7 | 2.3 |
| the builder: reading its [kept copies](kept-copies.md) again | 1.8 | 0.01 |
| reshaping the copies, and the look at each afterwards | 2.1 | 0.2 |
| the rest, mostly gRPC and Go's runtime | 3.7 | 1.5 |
| supervisor and init | 1.5 | 1.0 |
| the kernel's workers | 0.7 | 0.1 |
| schedulers and cache nodes | 4.4 | 1.3 |

At 2.3 ms for `cp` and 1.3 for the other nodes, 32 cores could not run 10,000 trivial steps a second even if a builder cost nothing.

| option | verdict |
| --- | --- |
| **Verify kept copies through mappings that stay** | Chosen. Mapping a file for one reading [had lost](verifying-inputs.md#wrong-guess), but these serve many steps. A mismatch or a fault falls back on reading, which tells why. |
| **Copy no inputs of over 8 MiB** | Chosen. Steps under an overlay share one copy, and one verification. |
| Copy all inputs of up to 512 entries, alike or not (`733ca57`) | Built, and removed. In `load headers`, where each step has a random 210 of 5,000 files, builders and steps took 137 CPU seconds against 102 with a layer for each step. The host was slower by about as much. |
| One thread for the supervisor, and three for the builder | 4,236 and 4,164 trivial steps a second with the first, and 4,239 and 4,025 with both, against 4,293 and 3,650. No gain. |
| Keep a cell's IPC namespace while it is empty | Not built. It would save about 0.2 ms, but a step could tell from its ids how many objects earlier steps had made. |

With the mappings and [turns](urgent-steps.md), on a quiet machine of 32 cores, three alternating runs with 005dc80 first:

| | before | after |
| --- | --- | --- |
| a cold build of 40,000 steps, s | 26.3; 23.3; 25.9 | 22.1; 22.7; 23.6 |
| CPU of its builders and steps, s | 563; 508; 542 | 463; 486; 486 |
| trivial steps a second | 4,590; 5,194; 5,070 | 4,070; 5,544; 5,082 |
| a hop, ms | 5.66; 4.88; 5.77 | 5.59; 5.79; 5.75 |

In the trial of unlike copies, unmapping took 1.6 ms a step. So copies are mapped only from their fourth reuse. Of a hop of 6.2 ms, the sandbox with `cp` took 2.8, storing 0.9 and staging 0.2.

A step that lists 330 files of 1 MiB, all but one of them prefetched, is staged in 1.0 to 2.6 ms on one core (`BenchmarkWideFanIn`, with the store in memory).
