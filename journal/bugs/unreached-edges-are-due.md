# A build that failed, or built some targets, left later edges due for ninja

**How it showed.** Quarry ran an edge that ninja would skip, got other bytes, and ended before an edge that depends on it. The next build, by Quarry or ninja, ran that edge with no guard.
If the user had edited a file that it writes, the edit was lost. A build that had reached the edge would have been refused.

**Found by.** Work on [the fix for interrupted builds](interrupted-rerun-unguards.md).

**Cause.** The new output has a new time, which is all that ninja goes by.

**Fix.** The output keeps its new time, and `.quarry/times-2` says what that would be under ninja alone (`times.go`). Quarry's later builds judge by that, so they guard the same edges as one long build would.
For real ninja, the end of a build, or its warden, carries the new time forward to each edge that could overwrite a user's file, and to those on the way there (`carry.go`). That covers other manifests in the directory, and dyndep files.
The next build takes the carried times back before it judges anything. Left in place, they would hide when ninja really ran an edge, by which Quarry tells that edge's files from the user's.

**Tried.** Giving the outputs their old times at the end of every build. After a successful build of a program, `cmake --install` then kept the old one.

**Three gaps that a review found.** An undeclared header that a depfile names is now listed too. The output of a restat edge is dated as well as its line, since a regeneration copies the one to the other.
And another user's file, which cannot be dated, gives a warning; at first it failed the build.

**Rejected.** Carrying the time to every later edge. Ninja would then not finish an ordinary project's compiles and links, though it can do no harm there.

**Tests.** In `rules`: `some_targets_then_all`, `some_targets_then_ninja`, `some_targets_then_another_manifest`, `failed_after_a_rerun_made_other_bytes`, `killed_after_a_compile_made_other_bytes`, `rerun_writes_an_undeclared_header`, `some_targets_then_a_regeneration`, `some_targets_and_anothers_file` and `crash_during_a_rerun_then_quarry`.

**Cost.** Real ninja leaves the carried edges stale, as it would have alone. While such times are listed, each build loads the directory's other manifests once more. Unmeasured.

**Limit.** An edge counts as harmless if its last run wrote only in a separate build directory, and those files are as it left them. Real ninja runs it as it would after any change of its input.
