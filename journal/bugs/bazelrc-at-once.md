# Two runs of `quarry bazelrc` at once could refuse each other

**Found by.** The gateway's tests, in CI.

**How it showed.** One exited with 2: a file of the pass "has changed meanwhile".

**Cause.** The [guarded writer](../users-files.md) keeps a file that appears between its look and its rename. No release had this.

**Fix.** They take turns, by a lock on the directory. `TestJobsThatShareADirectoryGetTheirBazelrcAtOnce` shows it.

**Cost.** None measurable.
