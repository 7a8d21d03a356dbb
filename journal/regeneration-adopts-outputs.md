# A regeneration in the first build made sources of ninja's outputs

**How it showed.** Ninja had built a CMake project, and `CMakeLists.txt` changed before Quarry took over. A command that updates its output, such as `zip`, built on the old one in every later build.

**Found by.** A tester of the clients.

**Cause.** An output counts as built if it is younger than ninja's log, and CMake makes that log anew.

**Fix.** In a directory with no records, a logged output is also compared with the log as it was before the regeneration.

**Test.** `cmake/regenerated_on_taking_over`.

**Cost.** None. If CMake is run by hand between ninja's build and Quarry's first, the old log is gone before Quarry sees it, and the fix does not apply.
