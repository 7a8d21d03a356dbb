# A kill made the next build take an edge's file for an edit

**How it showed.** Quarry was killed after an edge had written an undeclared file, or while it did. The next build that had to run that edge, or one that shares the file, failed since it "would change" the file. Nothing was lost.
That took a file outside a separate build directory, or one that two edges write.

**Found by.** A review of the fixes to `quarry ninja`, and the differential test with seed 703767.

**Cause.** Records were saved when the build ended, so the file matched none.

**Wrong guess.** A window of milliseconds after the warden is told that the run stands. Any later kill showed it.

**Fix.** A run that has changed such a file saves the records at once (`saveWrites`). Its own claims no success there, since it has yet to be judged.
If the kill comes during a run that ninja would make too, the warden puts back the files that it has replaced, if they lie in a separate build directory or edges share them. It does not once that run has altered a source, of which they may hold the only copy.

**Tests.** `rules/killed_after_a_rerun_wrote_a_side_file` and `rules/killed_while_an_edge_adds_to_a_shared_file`.

**Cost.** One more write of `.quarry/state` for each such run, but for an edge's first. Not measured. If the machine dies halfway through a run, nobody can tell its file from a later edit, and the fourth rule still applies.
