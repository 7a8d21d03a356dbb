# A step that started programs failed at half of its memory

**How it showed.** A step held 614 MiB of the 1,024 that it may, and ran `true` in a loop. It failed with `limit_exceeded`, 3 times of 3.

**Found by.** A tester of limits.

**Cause.** Until its exec, a child of `vfork` uses its parent's memory, and the kernel shows all of that for both.

**Fix.** Before it ends a step, the watchdog asks `kcmp` which processes share their parent's memory, and leaves those out. The step then passed 3 times of 3.

**Test.** `TestMemoryThatAChildBorrowsCountsOnce` fails without the fix.

**Cost.** A look at each process of the builder's steps, only while one seems to be past its limit. A kernel without `kcmp` still counts twice.
