# A system file was written through a mapping

**Closed** by [importing the system as a tree](../system-tree.md), on builders with FUSE. A read gives the bytes that the image names, or voids the run. `TestAnUnheardChangeIsNeverReadAndLeadsToANewImport` shows it. The rest of this report tells how things stood before.

**How it showed.** A program on a builder mapped a system file with `MAP_SHARED` and wrote to it. A step that read the file was then a hit on its old text, and a new step was recorded with the new text under the old image.
If the builder read its system while the mapping was open, that went on after the program had ended.

**Found by.** A tester of builders suspected it, and a run on a cluster showed both cases.

**Cause.** inotify and fanotify tell nothing of such a write until the file is closed and unmapped. The builder then reads its system again, but reuses the hash of a file whose times are the same.
The kernel moves those times only at the first write to a clean page.

**Fix, of the second case.** The builder has a file's dirty pages written back before it hashes the file, so any later write moves the times. `TestAFileThatWasMappedDuringAScanIsHashedAgain` fails without that.

**Cost.** One more system call for each file that is hashed, and a wait for the disk if the file was just written. Unmeasured.

**What is left.** While the mapping is open, the image keeps its digest, and what is recorded meanwhile stays. Only the [hourly reading](unverified-files.md) may find it and quarantine those results. Without FUSE that is still so for a run that is not observed, and `TestAWriteThroughAMappingVoidsARunThatWasNotObserved` is marked for it.
On tmpfs and overlays, `sync_file_range` reaches no pages to write back, so there the old hash can still outlast the mapping, until that reading.

A read lease is refused while a file is open for writing, which would tell which files to compare. But only a file's owner or root may take one, and a later open would need a watch for `IN_OPEN`, which every reader trips. That was not built.

**The attempt.** Every builder compared the times of all system files after each step, and the marked test passed. But a chain of 20 small compiles took 15.7 s in place of 1.2 s, in one run on four cores, and such comparing has [made fault cases miss their limits](unwatched-system-files.md).
Nor did it close the bug: on tmpfs, a write through a mapping that had been read first moved neither of the file's times. Only reading every byte after each step would find that. So the attempt was dropped.
