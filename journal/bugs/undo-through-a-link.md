# An undo acted through a link that had taken a directory's place

**How it showed.** An edge replaced its undeclared directory with a link to the user's `docs`, and failed. Its old files were put back through the link, into `docs`.
The undo of a rerun that ninja would skip did the same. After a kill, it would also remove a file in `docs` that had the name of one of the edge's.

**Found by.** A review of [the fix for a lost marker](failed-run-loses-its-marker.md), which added the first form.

**Cause.** Files were put back and removed by their paths, on the assumption that no directory in them had become a link.

**Fix.** No file is put back, removed or given to its owner behind a link (`isBehindLink`). One that may be the user's is displaced. An undo first turns the link back into the directory, and removes each file before its directory.

**Tests.** `rules/failed_run_swaps_a_directory_for_a_link` and `rules/rerun_swaps_a_directory_for_a_link`.

**Cost.** One `statx` for each directory above such a file. Not measured.
