# A run can be void, or repeated, with no fault

**Open.** Found by a tester of the builders' fixes.

**How it shows.** A workspace step with 600 busy processes on four cores starves its supervisor. Each run is void, and the build fails with `builder_lost`, where 0.8 passed. `TestATracedStepThatAsksForNothingIsNotHeldUp` shows the cause.
A step also runs twice if it waits while its builder is starved, or a second for a busy cache. That is by choice: a right result comes before running once.

**Cause.** All of the supervisor's gaps are charged to a traced step, even one with no call held.

**To try.** Count a gap only if a call was pending at its end, and give the supervisor a higher priority than steps. No fix was tried.
