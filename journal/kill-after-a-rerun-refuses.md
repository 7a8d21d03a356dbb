# Open: a kill after a rerun can make the next build refuse

**How it shows.** The build directory is not separate, and an edge writes an undeclared file there. Quarry runs that edge when ninja would not, and is killed before the build ends.
The next build that must run the edge fails, since it "would change" that file. Nothing is lost. Removing the edge's output lets the build go on.

**Found by.** A review of the fixes to `quarry ninja`.

**Cause.** Records are saved when the build ends, so the file no longer matches its edge's. Outside a separate build directory, such a file may be the user's.

**Wrong guess.** A window of milliseconds after the warden is told that the run stands. Kills at that and other points did no harm in a separate build directory, and any later kill shows it elsewhere.

**Left to try.** Saving the records after each such run. No fix was attempted.

**Test.** `rules/killed_after_a_rerun_wrote_a_side_file` is marked as a known bug.
