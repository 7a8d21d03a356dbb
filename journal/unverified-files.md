# Open: rot in files that are not inputs

Inputs are [verified](verifying-inputs.md) after each run. Rot in two other kinds of file can reach a result.

**Found by.** The search that opened the round.

## The system directories

They were hashed only when they were seen to change. So a rotten compiler made results under the sound one's digest until the machine restarted, and those stayed for good.

**Fix.** Each builder reads all of them again every hour. If the digest differs although no change was heard, every builder that shares the scan discards its running steps and takes the new digest.
Each also has the leader quarantine what it recorded since it last found the files right, or else since the machine started, as the hashes that it remembers may be that old.

**Tests.** `TestRereadingFindsRot`, `TestTheFilesAreReadAgainOnceThatIsDue` and `TestADoubtOfTheImageIsReportedAsRot`.

**Cost.** 6 to 9 s of one core an hour for each builder, with 5.5 GB in the page cache.

**What is left.** A wrong result can serve for that hour, and stays if the machine stops or the file is replaced first. `TestRotInASystemFileIsNoticedAtOnce` shows it.
Verifying after each step takes knowing what it opened. An unprivileged builder can mark only single directories, and then hears the opens of every program on the machine with no way to tell whose they are. Reading everything would add those seconds to each step. Neither was built or tried. Both would only narrow the bug: the step and the check read the file at different moments, so a fault that passes between them is seen by the step alone.
Only a check within the step's own read closes it, as a disk with checksums makes.

## A file that the step wrote

To tell rot from the step's own last write, the builder would need the bytes as the step wrote them. They pass from the step's memory to the file, through a mapping with no call at all, and a file may be read and removed before the step ends.
So no look at the disk afterwards can find it. Only the file system sees both the write and the read, and the cure is one with checksums, such as Btrfs, or one of our own between every step and the disk.
Running every step twice would find it too, and audits do that for a sample. `TestRotInAFileThatTheStepWroteSpoilsTheRun` shows it.
On Btrfs the read fails, and the builder [discards the run](unseen-refusals.md) even if the step passes over that. So the fix is the operator's choice of disk, and none is left to try in the builder.
