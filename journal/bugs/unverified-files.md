# Rot in files that are not inputs

**Closed** for the system by [checking each read](../system-tree.md), on builders with FUSE. What a step writes is in memory. Only a step that outgrows its memory has its files on the disk, where this still holds of them. The rest of this report tells how things stood before.

Inputs are [verified](../verifying-inputs.md) after each run. Rot in two other kinds of file can reach a result.

**Found by.** The search that opened the round.

## The system directories

They were hashed only when they were seen to change. So a rotten compiler made results under the sound one's digest until the machine restarted, and those stayed for good.

**Fix.** Each builder reads all of them again every hour. If the digest differs although no change was heard, every builder that shares the scan discards its running steps and takes the new digest.
Each also has the leader quarantine what it recorded since it last found the files right, or else since the machine started, as the hashes that it remembers may be that old.

**Tests.** `TestRereadingFindsRot`, `TestTheFilesAreReadAgainOnceThatIsDue` and `TestADoubtOfTheImageIsReportedAsRot`.

**Cost.** 6 to 9 s of one core an hour for each builder, with 5.5 GB in the page cache.

**A second fix, for observed steps.** After a workspace step, the builder reads each system file that it looked at. The first reading is compared with the scan's hash, and later ones with a CRC-32. Steps that end together share a reading.
A difference discards the run, a failure too, and starts the full reading at once. A step with its own `root`, as each edge of `quarry ninja` is, has its tools among its inputs, which were verified already.

`TestVerifyingFindsRot`, `TestAFileIsVerifiedEachTime` and `TestRotInASystemFileSpoilsAnObservedRun` show it. On a local cluster, a header on a tmpfs was also changed through a mapping, which moves no time.
A compile was recorded at once before the fix. With it the run was discarded, and the build took 12 s.

For each compile of a tiny file, that cost about 15 ms of processor time with GCC and 45 ms with Clang. 100 of them on 4 busy cores took 2.0 s against 1.4 s, and 3.4 s against 2.0 s, in two runs each.
A builder that runs such steps also keeps the scan's hashes in memory, about 80 bytes and a map's overhead for each file.

**What is left.** For other steps, a wrong result can serve until an observed step uses the file or the hour is over. It stays if the machine stops or the file is replaced first. `TestRotInASystemFileIsNoticedAtOnce` shows it.
Nothing tells what such a step opened, and holding its calls [lets signals interrupt them](directories-by-staging.md#still-open). Reading everything would add those 6 to 9 s to each step.
An unprivileged builder can mark only single directories, 17,363 on the test machine, and then hears the opens of every program with no way to tell whose they are. That was not built.
Any such check only narrows the bug: the step and the check read the file at different moments, so a fault that passes between them is seen by the step alone.
Only a check within the step's own read closes it, as a disk with checksums makes.

## A file that the step wrote

To tell rot from the step's own last write, the builder would need the bytes as the step wrote them. They pass from the step's memory to the file, through a mapping with no call at all, and a file may be read and removed before the step ends.
So no look at the disk afterwards can find it. Only the file system sees both the write and the read, and the cure is one with checksums, such as Btrfs, or one of our own between every step and the disk.
Running every step twice would find it too, and audits do that for a sample. `TestRotInAFileThatTheStepWroteSpoilsTheRun` shows it.
On Btrfs the read fails, and the builder [discards the run](unseen-refusals.md) even if the step passes over that. So the fix is the operator's choice of disk, and none is left to try in the builder.
