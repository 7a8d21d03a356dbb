# Bytes past the end of a copy reached the next step

**How it showed.** One step wrote through a mapping just past the end of an input. The next step in that cell found those bytes when it mapped the file or made it longer, and its result was recorded. No release had this.

**Found by.** Running one inspecting step after each of 32 meddling ones on a cluster, and comparing it with its run in a new cell.

**Cause.** [Kept copies](../compared-copies.md) were compared by `read` and `stat`. Neither shows the rest of a file's last page, which a tmpfs never clears by itself.
Two smaller things passed too. A hole whose pages were reserved again, there or past the end, leaves the count of blocks as it was, but `SEEK_HOLE` finds it. And a file keeps its hint of how long writes live.

**Fix.** A copy is truncated to its own size, which clears the rest of its page, and gets its times again. One with a hole or a hint is made anew.
Reading the page through a mapping was not tried: each unmapping interrupts the builder's other threads.

**Cost.** Staging 200 kept headers took 1.24; 1.22; 1.06 ms, and takes 2.03; 1.86; 1.81 (`BenchmarkCompileWithHeaderGroups -cpu 1`, in turn, on busy cores).

**Also found.** An ordinary user's builder could not move a copy out of a directory that a step had left read-only. That cost the next step one of its five faults. Such a copy is now made anew.

**Left.** A directory that stays mounted, such as `/tmp`, can keep a hint, and a file can keep a policy for NUMA. Both only advise the kernel.

**Tests.** `TestNoChangeToACopyReachesTheNextStep` and `TestACopyInADirectoryThatWasLeftReadOnlyIsMadeAgain` fail without the fixes.
