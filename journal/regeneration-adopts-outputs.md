# A regeneration in the first build made sources of ninja's outputs

**How it showed.** Ninja had built a CMake project, and `CMakeLists.txt` changed before Quarry took over. A command that updates its output, such as `zip`, built on the old one in every later build.

**Found by.** A tester of the clients.

**Cause.** An output counts as built if it is younger than ninja's log, and CMake makes that log anew.

**Fix.** In a directory with no records, a logged output is also compared with the log as it was before the regeneration.

**Test.** `cmake/regenerated_on_taking_over`.

**Cost.** None.

**Still open.** If CMake is run by hand between ninja's build and Quarry's first, the old log is gone before Quarry sees it. `cmake/configured_by_hand_on_taking_over` is marked as a known bug.
What is left to try is to compare the output's birth with the time at which the log says that its command ran. CMake resets those times too, so that could take a file of the generator's for an edge's.
