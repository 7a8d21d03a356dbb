# Emptying a builder's directory cut outputs short

**How it showed.** `rm -rf` of a builder's directory removed a running step's output. The step's next `>>out` made a new one, and it exited with 0. The trace got 10 to 115 of 292 bytes. With other timing the build failed as `missing_output`.

**Found by.** A tester of faults.

**Cause.** One [alarm file](../builder-damage.md) stood for all that steps write, and `rm` could come to it after a step had ended.

**Fix.** Each work directory has a file of its own, which is renamed until the file system lists it before the step's directory. Its name sorts first too. So a program that goes through the tree meets it first. No run counts once it is touched.
Doubting every run that overlapped a visit would have had `du` repeat them all.

**Test.** `TestAStepWhoseDirectoryIsBeingRemovedIsHandedBack`.

**Cost.** Each step lists one small directory and examines one file twice. Not measured.

**Limit.** A program that changes only a step's own files cannot be told from the step, just as [rot in them](unverified-files.md) cannot.
