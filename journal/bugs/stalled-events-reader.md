# A stalled reader of events defeated `--cancel-on-exit`

**How it showed.** With `--events` on a pipe that nobody read, SIGTERM neither ended the client nor cancelled the build.

**Found by.** A tester of the connectors.

**Cause.** Opening a pipe and writing to it took no notice of an interrupt.

**Fix.** After an interrupt, the writes get two seconds in all, and are then abandoned. So is the opening, and other flags that write to a pipe do the same.

**Rejected.** Deadlines, which need a descriptor that does not block. One that the command inherits is shared with other processes.

**Tests.** `TestAnInterruptOutlastsAnyReaderOfEvents`.

**Cost.** Such a reader misses the last events, and may get half a line.
