# Partly open: after an interrupted build, `install` kept the old program

**How it showed.** Quarry linked a program again when ninja would not have, and was interrupted or killed. The next `quarry ninja install` said "Up-to-date", and exited with 0.

**Found by.** A review of [the fix for interrupted builds](interrupted-rerun-unguards.md), which caused it.

**Cause.** The new bytes got the old time, and kept it. CMake's install compares only times.

**Fix.** Whoever gives outputs their old times lists them in `.quarry/old-times-1`. The next build notes what ninja would do by those times, and then gives new ones to the files that its targets need (`oldtimes.go`). At first it renewed all, so a build of an unrelated target unguarded the edges after them.

**Still open.** Until Quarry has built again, real ninja and `cmake --install` keep the old program, as they would have without Quarry. One time serves both ninja and the install: a new one has ninja run the later edges with no guard. That lost edits, which is worse, so the old times stay.

A tester of that fix found two cases in which Quarry's own next build renews nothing. Times are renewed once, before a dyndep file can add edges to the plan. And the list holds absolute names, which a renamed checkout no longer has.
Renewing whenever an edge is planned, and names relative to the build directory, are still to be tried. `install_through_a_dyndep_after_an_interrupted_rerun` is marked as a known bug.

**Tests.** In `rules`: `install_after_an_interrupted_rerun`, `install_after_a_killed_rerun` and `other_target_after_an_interrupted_rerun`; `install_by_hand_after_an_interrupted_rerun` is marked as a known bug.

**Cost.** One more file to look for in each build; unmeasured.
