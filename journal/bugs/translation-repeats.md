# Generators that run CMake or Meson did not repeat

**How it showed.** `--check` failed on `examples/cmake`, and so did any build of it once its outputs had been collected.

**Cause.** The recipe sealed the build directory, with logs that hold times and random names. Meson's records also hold random ids, and Python pickles a set in a random order.

**Fix.** Inside a step, `--recipe` removes those logs and records, if the step wrote them. It empties `coredata.dat`, on which the manifest depends. Edges need Meson's pickled commands, so it sorts the set of variables in each.
I found the files by configuring twice with CMake 3.25 and Meson 1.0, and comparing. `CMakeConfigureLog.yaml` of later versions is on the list untested.

**Tests.** `TestCMakeAsAGenerator`, `TestTranslatedMesonProjectRepeats` and `TestExamplesRepeat` run `--check`.

**Cost.** `build-directory` lacks those files, and an edge that reads one fails. So `meson test` and `meson install` do not work on it.
