# A cancelled build forgot a workspace hit, and all after it

**How it showed.** `steps` printed nothing for a build of an old branch, and its pin kept nothing.

**Found by.** A tester of the core.

**Cause.** The build found the hit in the scheduler's memory. A cancelled build stores no matches, and the query tried only the 32 newest records.

**Fix.** For a finished build without matches, the query goes on to all records. A first try did so only if it found fewer steps than the build had counted, and failed the test, probably because that count lags.

**Test.** `TestACancelledBuildListsAWorkspaceHitOfAnOldBranch`.

**Cost.** Listing a cancelled build reads all records of its unfinished workspace steps. The time is not measured.
