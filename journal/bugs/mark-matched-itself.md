# A marked script passed on any failure

**How it showed.** A script in `test/ninja` that is marked as a known bug counted as failing as expected, whatever its failure was, unless a comment followed the mark.

**Found by.** The work on the fixes to `quarry ninja`.

**Cause.** A script's log repeats its commands, so the symptom was found in the mark itself.

**Fix.** `testkit.KnownBug` leaves that line out before it looks for the symptom.

**Test.** The marked scripts themselves. The symptom of `rules/edge_closes_its_directory` was changed with the fix, from "permission denied" to "File exists".

**Cost.** None. The product is unchanged.
