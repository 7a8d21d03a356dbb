# `install` ships a copy whose source went before the first build

**Open.** A wrong answer, found by a tester of CMake projects. CMake copies a directory, a file in it is removed, and then Quarry builds for the first time. `install` ships the old copy, under `--strict`, as ninja does.

**Cause.** No record has the file, and an action is checked only for files that a record has.

**A way to a fix.** Walk the build directory before an action, and try the action if a file there is of unknown origin. Probes and tests leave many such files, and a long action would then be listed each time. That was not tried.

**Test.** `cmake/install_meets_a_copy_from_before_the_first_build`, marked.
