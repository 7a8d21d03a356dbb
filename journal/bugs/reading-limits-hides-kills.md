# A step that reads its limits hides kills from an unguarded builder

**Open.** Found by a tester of the builders' fixes.

**How it shows.** After `ulimit -a`, two kills from outside pass for the step's own, and the short result is recorded. `TestReadingItsLimitsDoesNotMakeAKillTheStepsOwn` shows it.

**Cause.** Any `prlimit64` of the processor's time counts as asking for SIGKILL.

**To try.** Pass over a call that sets no limit. No fix was tried.
