# A killed build left a launcher that never ended

**How it showed.** Two processes of one edge stayed for good after a SIGKILL, once in 600 histories.

**Found by.** The differential test, with seed 701002.

**Cause.** The launcher's child was between `vfork` and `exec`, waiting for the dead client to answer a call. Go's scheduler waited for the forking thread, so the goroutine that notices the client's death never ran.

**Fix.** Until the shell has started, the kernel itself kills the launcher's process group when the client's socket closes (`O_ASYNC`, with SIGKILL as the signal).

**Limit.** An edge in the console pool has no group of its own, and so not this protection.

**Test.** `TestALauncherEndsIfItsClientDiesBeforeTheShellHasStarted`. **Cost.** Six more system calls for each edge.
