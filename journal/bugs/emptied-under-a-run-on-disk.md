# A run on disk outlasted the emptying of its builder's directory

**How it showed.** A step had outgrown its memory, and was running again with its files on disk. `find -delete` emptied the builder's directory meanwhile. Of six such builds, one recorded 1,135 of its 3,001 files, and three failed with `step_failed`.

**Found by.** Reading the tests that [private files](../private-files.md) deleted. The one that replaced the test of a half-removed directory ran only in memory.

**Cause.** The builder's test of its disk comes four times a second, and a step can end between two. Any unguarded step before Linux 6.6 was exposed too.

**Options.** A file system in a file without a name would be out of all reach, but needs root and `mkfs`. Hearing who opens the directory would bring back [the reruns for `du`](visitors-rerun-steps.md). The old sentinel searched for a name that is listed early enough.

**Fix.** The files lie in one of three sibling directories, which is first neither in the listing nor by name. The others each hold a mark, so a removal of the tree takes a mark first (`sandbox/marks.go`). The run counts only if both are there once its outputs are hashed. All six builds are then right.
`TestARunOnDiskIsVoidOnceItsDirectoryIsBeingEmptied` fails without it. A program that picks out single files [was still unseen](visitors-add-files.md).

**Since then** the directory has gone, and the marks with it. `TestEmptyingTheBuildersDirectoryReachesNoRunOnDisk` demands the right result.
