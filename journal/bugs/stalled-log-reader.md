# A stalled reader of a job's log defeated `--cancel-on-exit`

**How it showed.** With `2>&1` into a pipe that nobody read, SIGTERM neither ended the client nor cancelled the build. If the reader ended, the client died of SIGPIPE and the build went on.

**Found by.** A tester of [the fix for events](stalled-events-reader.md).

**Cause.** That fix bounded only the files that flags name. A failed step's name, the result and the last error could each wait for ever.

**Fix.** The console, a connection's warnings, `cat` and the last error all write through an `outlet`, which gives its reader two seconds after an interrupt. SIGHUP ends the same context as the other signals, so it reaches every outlet. Under `--cancel-on-exit`, a write that finds no reader is an interrupt. `wait` also cancels if it is interrupted before a pipe of `--events` has a reader.

**Rejected.** Taking SIGPIPE for an interrupt: a connection to a dead node raises it too. Bounding a node's log, which must stay whole through a long drain.

**Tests.** `TestNoReaderOfAJobsLogDefeatsCancelOnExit`.

**Cost.** Such a reader misses the last lines. The cancellation may wait four seconds, and the exit eight. Each write to a pipe or terminal takes a copy and a goroutine.
