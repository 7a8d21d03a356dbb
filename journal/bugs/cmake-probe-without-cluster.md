# Partly open: a cluster that was down while CMake configured changed the program

**How it showed.** With Quarry as `CMAKE_MAKE_PROGRAM`, `check_ipo_supported` and a `try_compile` of a whole project answered "no" if the cluster was unreachable or `QUARRY_CONFIG` unset. CMake hid the error, and the later build lacked the feature.

**Found by.** A tester of the clients.

**Cause.** Only checks with the one target `cmTC_*` were left to real ninja. CMake takes any failure of a check for its answer.

**Fix.** Every `try_compile` goes to real ninja. Its directory is known by `CMakeFiles/cmake.check_cache` without a `CMakeSystem.cmake`, for which it uses its parent's. Its cache and its environment have no mark, in CMake 3.25.
Without a ninja on the `PATH`, a check that fails other than by a command of its own is built again as with `--local`.

**Still open.** With no ninja, no cluster and no means to start a local one, nothing can build a check, and CMake takes that for "no". No exit code makes it stop. Running the edges without any cluster would need a second way through the build, with dyndep files for Fortran, and was not tried.

**Tests.** `TestCMakesChecksNeedNoCluster`. `TestCMakesChecksNeedNoBuilder` is expected to fail.

**Cost.** Checks of whole projects are no longer shared. Without ninja, each check first waits for an unreachable cluster, for up to a minute. Not measured.

**Outcome.** With no cluster, every edge that is due now runs on the user's machine. See [the new rules](../ninja-rules.md).
