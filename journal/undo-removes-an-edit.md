# Open: an undo removes an edit that was saved during the run

**How it showed.** An edge that ninja would skip wrote an undeclared file among the sources. The user saved that file, and the edge then failed. The undo put the old file back, and the edit was nowhere.
By the code, the same holds for any run that is undone, by the build or by its warden, but for [a nested build's try](fixes-removed-edits.md) that is not killed. After a kill, it also holds for a run that ninja would make, if the file lies in a separate build directory or edges share it.

**Found by.** The fix for those tries.

**Cause.** The tracer sees a command open a file, but not its writes. So nothing tells its last bytes from those that the user has saved since.

**Not tried.** Displacing all that an undo removes. That would keep the edit, but every failed or stopped rerun would add all its files to a directory that Quarry never empties.

**Cost.** None, since nothing was changed.

**Test.** `rules/edit_during_a_rerun_that_is_undone`, which is expected to fail.
