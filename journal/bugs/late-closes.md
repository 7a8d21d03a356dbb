# Rot after a close that was reported late

**How it showed.** By reasoning, in [verifying inputs](../verifying-inputs.md). If one step closed a file, that was verified and forgotten. Another step that still had it open relied on hearing its own close, which may come after its report.

**Fix.** Closes are no longer heard, and nothing is verified during a run. After it, the builder reads every file of its layers that any step has opened since it was staged.

**Test.** `TestRotIsFoundInAFileThatAnotherStepHasClosedAndVerified` fails without the fix.

**Cost.** The reading is between a step's end and its report again. The earlier figures for that, on one core, were 30 ms for 330 MiB and 380 ms for 40,000 files. Not measured anew.
