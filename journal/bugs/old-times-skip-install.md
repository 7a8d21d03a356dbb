# After an interrupted build, `install` kept the old program

**How it showed.** Quarry linked a program again when ninja would not have, and was interrupted or killed. The next `quarry ninja install` said "Up-to-date", and exited with 0. So did `cmake --install`.

**Found by.** A review of [the fix for interrupted builds](interrupted-rerun-unguards.md), which caused it.

**Cause.** The new bytes got the old time, so that ninja would not run the edges after them. CMake's install compares only times.

**Tried.** Listing those files, and giving them new times in Quarry's next build. That did nothing for an install by hand, and missed outputs that only a dyndep file leads to, and a renamed checkout.

**Fix.** New bytes always keep their new time, and [the later edges are protected in another way](unreached-edges-are-due.md). The files in the fifth version's list, `.quarry/old-times-1`, get new times in the next build.

**Tests.** `rules/install_*_rerun`, `rules/other_target_after_an_interrupted_rerun` and `TestOldTimesOfTheFifthVersionAreRenewed`.

**Cost.** None beyond that of the other fix.
