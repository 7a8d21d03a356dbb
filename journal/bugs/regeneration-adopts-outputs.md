# A regeneration in the first build made sources of ninja's outputs

**How it showed.** Ninja had built a CMake project, and `CMakeLists.txt` changed before Quarry took over. A command that updates its output, such as `zip`, built on the old one in every later build.

**Found by.** A tester of the clients.

**Cause.** An output counts as built if it is younger than ninja's log, and CMake makes that log anew.

**Fix.** In a directory with no records, a logged output is also compared with the log as it was before the regeneration.
That did not help if CMake had run earlier. So an output from before the record, on which its command builds, is also put in doubt. If the generator does not write it again, the edge runs without it.

**Tests.** `regenerated_on_taking_over`, `configured_by_hand_on_taking_over` and `configured_output_on_taking_over`, in `cmake`.

**Cost.** One more regeneration and run when Quarry first meets such an edge; unmeasured. The old bytes go to `.quarry/displaced`.
