# A stopped rerun left compilers that spun for ever

**How it showed.** Quarry stopped the rerun of an edge with a nested ninja short of a file. That build's `cc` processes stayed, and each used a whole core.

**Found by.** A review of the fixes to `quarry ninja`.

**Cause.** Ninja gives each command its own process group, and only the edge's group was killed. With nobody to answer its calls, GCC's handler raised SIGTERM again without end.

**Fix.** Stopping a command kills every process below its launcher (`killDescendants`), except in the console pool.

**Test.** `rules/stopped_rerun_leaves_no_process`.

**Cost.** Two or more scans of `/proc` for each stopped run. Not measured.
