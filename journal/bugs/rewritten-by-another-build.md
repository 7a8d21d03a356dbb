# Open: builds that rewrite one source refuse each other

**How it shows.** An edge reads and rewrites a source, as one that raises a build number does. After a build in another directory, or a run of another such edge by real ninja, the build fails and names that file. Touching the edge's output lets it go on.

**Found by.** A review of [the fix for an edited lock file](held-edge-unseen-inputs.md), which caused it.

**Cause.** Quarry did not see the write, and the file does not tell it from the user's edit. Each directory has its own records, and knows of no other.

**Tried.** The user's cache listed the versions that edges of any directory had made, one from the other, and such a change passed. A review of that fix had Debug and Release each patch their name into one header.
The Release program then printed "Debug", and the build succeeded. A counter cannot be told from such a patch, and a clean build would differ for both, so the fix was undone.

**Why the refusal stays.** Without it, an edit of such a file leaves a stale output and the build succeeds, which is worse.

**Tests.** `rules/two_directories_patch_one_source` and `rules/other_directory_rewrites_an_edit`. `rules/two_directories_rewrite_one_source` is marked as a known bug, and so is `rules/ninja_elsewhere_rewrites_a_source`.

**Outcome.** This is now a rule, and the failure says how to go on. See [the new rules](../ninja-rules.md).
