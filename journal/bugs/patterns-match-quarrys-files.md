# `install` and globs picked up the files in `.quarry`

**Found by** a tester of CMake projects. `install(DIRECTORY ... PATTERN "*.h")` on the build directory shipped the headers of the generator's tries, and an old one that had been swapped out. A `GLOB_RECURSE` put that old one on the include path.

**Cause.** Tries stayed until the build ended, and old files kept their names. Actions and the generator run on the disk, where nothing is hidden.

**Fix.** The generator's tries are removed before any edge runs, and a killed build's files when the next one starts. Each name in `.quarry/replaced` ends with `~`.

For a pattern with an open end, `install` and CPack are first tried in a view, once any file is kept. They fail with `stale` if they read one. That costs up to five seconds.

**Open.** A project's own action is not tried, nor one that takes longer. To try all would delay every `run` or `flash` target. An action that takes everything also gets Quarry's records, as it gets ninja's logs.

**Tests.** `cmake/install_by_a_pattern`, `cmake/install_by_an_open_pattern`, and `cmake/own_action_takes_a_kept_file`, marked.
