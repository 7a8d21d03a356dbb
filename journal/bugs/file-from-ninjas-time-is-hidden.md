# Partly open: a file that appeared while real ninja ran was hidden for good

**How it showed.** The user saved `build/local.h` while ninja ran a slow edge, or the action `train` wrote a profile beside one. Quarry's compiles did not find the file, and every build succeeded.

**Found by.** A tester of the clients.

**Cause.** The file was taken for that edge's leftover, and nothing revised that.

**Fix.** Once an edge has missed such a file and none makes it, it is in doubt if an action was running then, or if all the edges that were have run again with the same commands and inputs (`unexplained.go`). The build fails and names it.

**Tests.** `rules/saved_while_ninja_ran` and `rules/action_wrote_beside_a_slow_edge`.

**Cost.** A true leftover that depends on the environment, or on a failed edge beside those, must be removed by hand if an edge looks for it.

**Open.** If one of those edges has changed since, the file stays hidden (`rules/saved_while_ninja_ran_a_changed_edge`). No fix is possible: the edge's earlier version leaves the same disk if it did write the file, and a clean build then lacks it.

**Outcome.** Gone with the guesses at owners. A file of unknown origin in the build directory makes its reader unverified, and any other is a source. See [the new rules](../ninja-rules.md).
