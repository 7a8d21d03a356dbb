# A swap brought in the header of CMake's second run

**Found by** a tester of CMake projects, before a release had it. An option was declared after its use, and `VERSION` changed before the first build. The new header had the option on, and a fresh directory's has it off.

**Cause.** A try is a second run. The first run was tried only to excuse the user's file, never to replace it.

**Fix.** If no try has made the user's file before, both runs are compared with it. The one with more of its lines gives the new file. To always take the first would be wrong for a user who gave the option its default. A tie fails with `stale`, and `--redo` takes the first.

**Cost.** A first run in a view, for such a swap only.

**Test.** `cmake/swap_takes_the_first_run`.
