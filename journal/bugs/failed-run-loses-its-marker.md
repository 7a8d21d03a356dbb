# A failed run lost the file that kept its edge from destroying an edit

**How it showed.** An edge runs `test -e marker || { rm -rf once; ...; }`. A run of it was interrupted, and the next build removed the user's work in `once`. Under ninja the marker stays.

**Found by.** The differential test, with seed 701056.

**Cause.** Quarry takes an edge's old files away before it runs, and stops it if their absence misleads it. A run that failed or was interrupted dropped them for good, so the next had no sign of that.

**Fix.** After such a run, the undeclared files that it had not come to write are put back (`returnUnreached`).

**Test.** `rules/failed_run_keeps_its_marker`. **Cost.** A failed build can leave those old files, as ninja's does.
