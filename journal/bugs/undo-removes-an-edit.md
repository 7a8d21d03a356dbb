# Partly open: an undo removes an edit that was saved during the run

**How it showed.** An edge that ninja would skip wrote an undeclared file among the sources. The user saved that file, and the edge then failed. The undo put the old file back, and the edit was nowhere.

**Found by.** The fix for those tries.

**Cause.** The tracer sees a command open a file, but not its writes. So nothing tells its last bytes from those that the user has saved since.

**Fix.** Before a rerun that has failed, or was interrupted or refused, is undone, each of the edge's recorded, undeclared files outside a separate build directory is displaced if it differs from the record (`keepPossibleEdits`).

**Cost.** Such a rerun's own changes to those files go to `.quarry/displaced` too. The time is not measured.

**Still open.** The warden's undo after a kill keeps no copy. By the code, nor does that of a run which is stopped to be started again, and no undo keeps a declared output, a file that the record lacks, or one in a separate build directory.
Displacing all that any undo removes was not tried: every stopped run would add all its files to a directory that Quarry never empties.

**Two bugs of the fix,** which a tester of it found, are open. If the copy cannot be made, as on a full disk or of a file with mode 0, that error takes the place of the edge's output, and the undo goes ahead.
If the user may not write to `.quarry/displaced`, later builds fail until its owner is changed. The fix stays, since a lost edit is worse.

**Tests.** `rules/edit_during_a_rerun_that_is_undone`. `rules/edit_during_a_rerun_that_is_killed` and `rules/failed_rerun_leaves_an_unreadable_file` are expected to fail.

**Outcome.** Gone with the undo: Quarry reruns nothing on the user's disk. See [the new rules](../ninja-rules.md).
