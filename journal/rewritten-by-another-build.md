# Partly open: builds that rewrite one source refused each other

**How it showed.** An edge reads and rewrites a source, as one that raises a build number does. After a build in another directory, the build failed and named that file.

**Found by.** A review of [the fix for an edited lock file](held-edge-unseen-inputs.md), which caused it.

**Cause.** The file does not tell an edge's write from the user's edit, and each directory knew only its own records.

**Fix.** For each such file, `~/.cache/quarry/rewrites-1` has the versions that edges have made, one from the other, since anybody else changed it (`rewrites.go`). A change passes if it lies wholly on that line.

**Still open.** A run by real ninja is not observed, and one by a user with another cache is not known. It may have rewritten an edit, so the build fails until the edge's output is touched. Letting it pass would leave a stale output, which is worse.

**Tests.** `rules/two_directories_rewrite_one_source`; `rules/ninja_elsewhere_rewrites_a_source` is marked as a known bug.

**Cost.** One small file for each such source, which grows by 9 bytes with each change. The time is unmeasured.
