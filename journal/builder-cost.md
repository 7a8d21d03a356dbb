# What a step costs its builder

**The problem.** On Small Day, builder and supervisor took 23 to 28 ms of processor time for each step. In a profile, half of the builder's went to writing and removing copies of a compile's 200 headers and its tool of 2.9 MB.

All figures are from four cores of a busy machine, so trust only processor times. "The small run" is `small-day --seed 5 --steps 1000 --builds 25 --rate 0.8 --builders 3 --slots 128`. Its builders idle more than Small Day's, which adds to each step's share.

## Copies or views

**Superseded** by [copies that are compared](compared-copies.md).

| option | outcome |
| --- | --- |
| **Lower the bounds for copies, to 16 entries and 256 KiB** | Built, for guarded builders. An unguarded overlay can make a step run twice, so those keep 1,024 and 8 MiB. The new bounds are an estimate, and were not swept. |
| Keep a cell's copies, and check their times after each run | Not built. I estimate 2 to 4 ms a step, against about 5 for either of the others. It takes 4 MB for each slot, and a result would again depend on noticing a change. |
| Keep an overlay mounted, and change what lies below | The kernel does not allow it. |

**On Small Day, views mostly move the cost into the step.** The builder lost 4 to 6 ms, but a step that reads all 200 headers gained 3 ms, since each new overlay looks each one up again. The whole run's time did not change.
I had taken the builder's figure for the gain until I counted the whole run. The real gain is for steps that read part of their inputs, and in memory, since all share one copy of each file.

So that these steps can still rename an input directory, the overlay has `redirect_dir=on`, and the collector follows its marks. A property test compares that with copies. Workspace steps do without, since no record would tell of the moved files.
More steps now get `EXDEV` from `copy_file_range` on an input. The bounds are part of the image.

## What each change gained

| change | measure | before | after |
| --- | --- | --- | --- |
| Views for compiles | the small run, builder's ms a step | 14.8; 15.7; 17.5 | 10.9; 11.0; 11.5 |
| | all its processes, s | 89; 96; 100 | 94; 93; 99 |
| Sample the room for processes 4 times a second, not 100, while it is ample | the small run, ms | 10.9; 11.0; 11.5 | 10.4; 10.3; 10.3 |
| Hash an output once, not again to adopt it | the same | 10.4; 10.3; 10.3 | 9.6; 11.4; 8.6. A profile says 0.2 less. |
| Keep 256 idle views, and change only near ones | steps that read 210 scattered headers of 5,000, builder's ms | 7.7; 8.5; 8.2 | 5.9; 5.5 |
| Write fetched blobs many at a time | the cold generator below, builder's s | 1.64; 1.75; 1.74 | 1.42; 1.64; 1.57 |
| Write copies by descriptors | a trivial step, builder's ms | 0.78; 0.82; 0.81 | 0.83; 0.77; 0.81: nothing |
| No index on the overlay | a short step that reads 200 headers, ms with the step's own | 10.3; 11.1; 10.8 | 9.9; 10.4; 9.6 |

Reading an input without finding which views show it was not measured apart.

| together, with the supervisor's changes | release 0.7 | before | after |
| --- | --- | --- | --- |
| the small run, ms a step | | 17.5; 17.9; 19.0 | 10.8; 9.5; 9.7 |
| all its processes, s, with other nodes' changes too | | 99; 102; 106 | 94; 87; 96 |
| 3,000 short steps with 200 headers that they do not read, s | 9.9; 9.8; 9.0 | 30.1; 27.5; 26.0 | 10.8; 9.5; 9.3 |
| a short step that reads them all, ms with its own | 5.9 | 10.5 | 9.6 to 10.4 |
| one that reads 210 scattered ones | 15.6 | 14.0 | 16.4; 17.7, before the index went |

The last two rows are losses against 0.7. One run with Small Day's 3,000 steps at half its rate, which overloaded the four cores, gave 8.6 ms.

## The floors

Of those 8.6 ms, the supervisor took over 2. In the builder, transfers and their hashes took a fifth, Go's scheduler and collector a fifth, and FUSE a seventh. The look at the system each minute took a twentieth.
A trivial step costs the builder 0.8 ms, and 2.0 with the supervisor and its own process. With its bytes, a compile could therefore cost about 3.

**The cold generator misses its half second.** With 40,000 new files of 300 MB, the builder needs 1.5 s of one core. SHA-256 takes 0.3 s, receiving and decrypting 0.2 s, and writing 0.25 s, so no tuning reaches the target.
Only starting before the files arrive would, and [that gave a wrong result or a second run](views.md#fetching-ahead).

Taking a view after one edit in a million files, with all of them held, takes 4.7 ms. Each file counts as 8 KiB at least, so a tree of more than 1.3 million passes the default cache, and each step fetches a part again.

## A trap

The first way to drop idle views told the kernel to forget their names in the mount's root. That call waits uninterruptibly for look-ups there, which wait for the builder, so a builder killed at that moment might never end.
That follows from the kernel's locks, and was not seen. Views are reused instead.
