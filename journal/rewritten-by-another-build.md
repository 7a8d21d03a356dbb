# Open: builds that rewrite one source refuse each other

**How it shows.** An edge reads and rewrites a source, as one that raises a build number does. After a build in another directory, or a run of another such edge by real ninja, the build fails and names that file. Touching the edge's output lets it go on.

**Found by.** A review of [the fix for an edited lock file](held-edge-unseen-inputs.md), which caused it.

**Cause.** Quarry did not see the write, and the file does not tell it from the user's edit. Each directory has its own records, and knows of no other.

**Why the fix stays.** Without it, an edit of such a file leaves a stale output and the build succeeds, which is worse than a refusal.

**Left to try.** Records that the build directories of one checkout share. No fix was attempted.

**Test.** `rules/two_directories_rewrite_one_source` is marked as a known bug.
