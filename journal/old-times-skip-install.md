# After an interrupted build, `install` kept the old program

**How it showed.** Quarry linked a program again when ninja would not have, and was interrupted or killed. The next `quarry ninja install` said "Up-to-date", and exited with 0.

**Found by.** A review of [the fix for interrupted builds](interrupted-rerun-unguards.md), which caused it.

**Cause.** The new bytes got the old time, and kept it. CMake's install compares only times.

**Fix.** Whoever gives outputs their old times lists them in `.quarry/old-times-1`. The next build notes what ninja would do by those times, and then gives the files new ones (`oldtimes.go`).

**Tests.** `rules/install_after_an_interrupted_rerun` and `rules/install_after_a_killed_rerun`.

**Cost.** One more file to look for in each build; unmeasured. Until Quarry has built again, real ninja and `cmake --install` overlook the change, as they would have without Quarry.
