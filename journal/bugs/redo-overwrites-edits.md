# `--redo` overwrote edits of an edge's other files

**Found by.** A reader of the manual, which admitted it.

**How it showed.** An edge also wrote an undeclared file, or one among the sources. `--redo`, which Quarry advises, ran it over the user's edit.

**Cause.** Only declared outputs in the build directory were kept first.

**Fix.** Each other file that the edge declares or last wrote is copied first, unless it is as the edge left it. It is not moved, since the edge may read it.

**Cost and limits.** A file that an edge writes for the first time is not known beforehand. And a generator that `--redo` runs writes among the sources as it does by hand, with no copy.

**Tests.** `test/ninja/testdata/rules/redo_keeps_edits_of_side_files.txtar`.
