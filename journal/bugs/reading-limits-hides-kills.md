# A step that read its limits hid kills from an unguarded builder

**Found by.** A tester of the builders' fixes.

**How it showed.** After `ulimit -a`, two kills from outside passed for the step's own, and the short result was recorded.

**Cause.** Any `prlimit64` of the processor's time counted as asking for SIGKILL. The C library reads a limit with that call too.

**Fix.** The [inquest](killed-children.md) counts the call only if it sets a finite limit.

**Test.** `TestReadingItsLimitsDoesNotMakeAKillTheStepsOwn`.

**Cost.** None.
