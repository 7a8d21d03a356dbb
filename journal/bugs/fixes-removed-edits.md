# Three fixes to `quarry ninja` removed edits, and one let a stale object pass

**How it showed.** In the first four cases, an edit of an edge's undeclared file among the sources was nowhere afterwards. The sixth version passes all five.

1. Ninja had copied the edited file to an output, and a rerun replaced both.
2. The user saved it while ninja ran the edge, which was in the console pool or left a link there. A rerun read and replaced it.
3. The user saved it during a run that ninja would make too, and the build was killed.
4. The user saved it while a nested `make` was tried from nothing.
5. The build was killed during such a try, after another edge had the records saved. Later builds passed with a stale object.

**Found by.** A review of the fixes for [ninja's files](ninjas-files-pass-for-edits.md), [kills](kill-after-a-rerun-refuses.md) and [nested builds](nested-build-keeps-old-objects.md).

**Cause.** In 1, no copy was kept of a file with an output's bytes. In 2, `confirm` left the copy to `keepOriginal`, which covers only the build directory. In 3 and 4, the undo removed what the run had written, whatever that held by then. In 5, the record told of success before the try had judged it.

**Fix.** For 1, a file that is older than the outputs stays in place, and the build fails. Displacing it was tried first, but that breaks the first rule. For 2, the old bytes are displaced. For 3, the warden leaves such a file, unless edges share it. For 4, each tried file that differs from the record is displaced before the undo (`displaceChanged`). For 5, a record that is being tried is saved without its success (`saveMidway`).

**Rejected.** For 5, clearing the success in memory for the length of the try. The try itself, and other edges, read that record.

**Tests.** In `rules`, in that order: `edit_that_ninja_copied_to_an_output`, `edit_while_ninja_ran_a_console_edge`, `edit_before_a_kill`, `edit_during_a_try` and `killed_during_a_try`. `killed_while_an_edge_writes_a_side_file` shows that 3 brings back no refusal.

**Cost.** `.quarry/displaced` also gets true copies of outputs, and, in each try, the objects that are stale or differ in every run. Not measured.

[Other undos](undo-removes-an-edit.md) can still remove an edit.
