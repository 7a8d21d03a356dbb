# A process escaped the limit on memory once its first thread had ended

**How it showed.** A program whose `main` ends with `pthread_exit` held 600 MiB under a limit of 256, and succeeded.

**Found by.** A tester of limits.

**Cause.** The process's directory in `/proc` then shows no memory, and no open files.

**Fix.** The watchdog reads another thread's.

**Test.** `TestMemoryCountsAfterTheFirstThreadHasEnded` fails without the fix.

**Cost.** One more call for each process at each look. Unmeasured.
