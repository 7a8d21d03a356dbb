# Another program's change to a running step's directory can be recorded (open)

**How it shows.** A program writes inside a builder's `scratch-*` while a step runs. It adds a file to an input directory, changes that directory's mode, or moves a subdirectory away and back. The step sees that, and its result is recorded. Removing or changing an input file is noticed.

**Found by.** A tester of [the fix for moved inputs](moved-input-removed.md).

**Cause.** A step may change its own directories, and a directory does not say who changed it. Since [early changes count as the step's own](visitors-rerun-steps.md), this is also missed in a step that changed an input, which a visit used to send round again.

**Not yet tried.** fanotify names the process behind each change, though only to a privileged builder. Until then, let no other program write in a builder's directory.

**Test.** `TestAFileThatAVisitorAddsReachesNoResult`, marked as a known bug.
