# Open: a build that fails, or builds some targets, leaves later edges due for ninja

**How it shows.** Quarry runs an edge that ninja would skip, gets other bytes, and ends before an edge that depends on it. The next build, by Quarry or ninja, runs that edge with no guard.
If the user has edited a file that it writes, the edit is lost. A build that had reached the edge would have been refused.

**Found by.** Work on [the fix for interrupted builds](interrupted-rerun-unguards.md).

**Cause.** The new output has a new time, which is all that ninja goes by.

**Tried.** Giving the outputs their old times at the end of every build. The test then passed, but after a successful build of a program, `cmake --install` kept the old one. That is worse, and far more common.

**Left to try.** Quarry could remember which times it alone has caused, and guard the edges after them in its own later builds. Real ninja would still run them.

**Test.** `rules/some_targets_then_all` is marked as a known bug.
