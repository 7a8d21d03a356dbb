# Directories looked different for one identity

**Closed** by [files in memory](../running-steps.md), whose order is part of the image. `TestDirectoriesLookAlikeOnEveryFileSystem` shows it. A step on disk [sees the same](order-on-disk.md). The rest of this report tells how things stood before.

**How it showed.** [The inputs choose](builders-past.md) between copies and an overlay, but there were two exceptions. A builder whose disk was mounted `noatime` gave every step an overlay. And a step ran again under one if a copy had changed while another program listed its directory.
Under an overlay a directory has one link and another size, and renaming one of the inputs' fails with `EXDEV`. So a `du` could change a result, or fail a sound step.

**Found by.** A review of the fix for the builder's past.

**Fix.** On a `noatime` disk an inotify watch tells of visits, and steps get copies as elsewhere. A run under an overlay now only confirms the doubted one: it counts if both gave the same outputs, or both failed.
Otherwise the step gets copies a third time. If that run is doubted too, a second run under an overlay counts if it differs from the first, since such a step has no one result. If they agree, the builder hands the step back.

**Tests.** `TestAVisitorChangesNoOutcome`, `TestAStepThatNeverRepeatsSucceedsDespiteSteadyVisits` and `TestADiskWithoutAccessTimesShowsStepsTheSame`.

**Cost.** A step whose copy was damaged runs three times, not two. Steady visits [failed sound builds](du-fails-a-build.md), and [still can](visitors-rerun-steps.md). Not measured.

## Still open

A directory's size and link count differ between file systems, and the order of its listing between disks too, since each ext4 hashes names with a seed of its own. On one ext4 disk the order [is settled](order-of-layers.md).
`TestDirectoriesLookAlikeOnEveryFileSystem` shows what is left.

**The attempt.** The step's seccomp listener held each `getdents64`, and answered it in the order of names. Listings came out sorted, and a worse bug came with them.
A signal with a handler ends a held call with `EINTR`, which no local disk gives, and programs take that for the end of the directory.

| in a directory of three files | with the listener, two runs | without |
| --- | --- | --- |
| wrong results of 3,000 `d/*` in dash, each after two background jobs | 48 and 54, with no error | 0 |
| `InterruptedError` in 20,000 `os.listdir`, under a timer of 1 ms | 64 and 98 | 0 |

`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` was on, but covers only the wait after the listener has taken the call. So the attempt was dropped. Size and link count would need every `stat` held as well.

| other way | why not |
| --- | --- |
| Repeat the call by ptrace | Tracing every step changed what steps do, and was undone. |
| A preloaded library | It misses static programs, and Go's. |
| All of `/build` in memory | A step may write more than the machine has memory. |
| The disk's order as part of the identity | No two builders would share a result. |
| One `hash_seed` for all disks | It works: two new ext4 images listed eight names alike with one seed, and differently without. But only the operator can make a disk. |

**The second attempt.** A prototype outside the builder showed a directory through go-fuse 2.12's loopback, in a user namespace. Listings came out sorted, sizes and link counts were fixed, and the timer caused no `EINTR`.
But an open file that had been removed gave `ENOENT`, and a tree deeper than 4,096 bytes gave `ENAMETOOLONG`. Both work on the disk. Copying the kernel's headers twice, adding them to Git and removing them took 8.9 s against 0.8 s, in one run.
Mending that takes a whole file system of our own under every step, where each flaw would be a new wrong result. That was not built, and no other fix is left to try.
