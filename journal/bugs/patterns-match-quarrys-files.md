# `install` and globs picked up the files in `.quarry`

**Found by** a tester of CMake projects. `install(DIRECTORY ... PATTERN "*.h")` on the build directory shipped the headers of the generator's tries, and an old one that had been swapped out. A `GLOB_RECURSE` put that old one on the include path.

**Cause.** Tries stayed until the build ended, and old files kept their names. Actions and the generator run on the disk, where nothing is hidden.

**Fix.** The generator's tries are removed before any edge runs, and a killed build's files when the next one starts. Each name in `.quarry/replaced` ends with `~`.

**Open.** A pattern with an open end, or a command that takes the whole build directory, still gets them, as it gets ninja's logs. Only a place outside that directory would end it, and a swap needs one on the same file system.

**Tests.** `cmake/install_by_a_pattern`, and `cmake/install_by_an_open_pattern`, marked.
