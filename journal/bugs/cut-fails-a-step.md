# A transfer that observing cut short failed a sound step

**How it showed.** A program in a workspace step got one of the two bytes that it waited for, noticed, and exited with 1. The build failed with `step_failed`.

**Found by.** A review of the [fix for cut transfers](cut-transfers.md#a-run-without-the-tracer).

**Cause.** Only a run that succeeded was made again unobserved.

**Fix.** So is one that failed.

**Test.** `TestAStepThatObservingMayHaveCutShortRunsAgainUnobserved` fails without the fix.

**Cost.** A step that is at risk, as a parallel `cargo build` often is, also runs twice before its own failure is reported. Not measured.
