# A dropped option was refused for good, and a renamed one was dropped

**Found by.** A tester's random walk over settings. The second was found by reading.

**How it showed.** After an edit and `cmake -ULIMIT`, every build was refused with the advice to run `cmake -ULIMIT`. And where a project moved an option to a new name with `unset(LIMIT CACHE)`, the user's value gave way to the default.

**Cause.** An option was forgotten exactly when its entry was gone. But the run that removes an entry writes the default at once, and a project can remove one too.

**Fix.** An option is forgotten only if a replay with it has a value that the user's cache lacks, somebody else has run CMake, and nothing that it reads has changed. Otherwise it is named in a refusal. After that refusal, a run of CMake drops it if the cache has what a replay without it gives.

**Wrong guesses.** To drop any option whose setting is back at its default would lose one that another branch has forced there.

**Cost.** `-U` with an edit is refused once, also for an undeclared variable. After that refusal a plain run of CMake counts as the advised one, since the two leave the same files.

**Tests.** `cmake/option_is_dropped_with_an_edit`, `cmake/option_that_the_project_renames` and `TestWalksOverSettings`, which follows each refusal's advice.
