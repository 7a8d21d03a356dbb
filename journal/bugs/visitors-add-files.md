# Another program's change to a running step's directory could be recorded

**Closed** by [files that have no path](../running-steps.md). `TestNothingOnTheBuildersDiskReachesARunningStep` shows it. With FUSE, a step on disk has [a volume](../volumes.md).

**Without FUSE** a step on disk had a plain directory, where rot could reach it too. An ordinary user may mount only tmpfs, ramfs, overlays and FUSE, so there a tree that does not fit in memory has a path.
I first argued that no design can both run that step and protect it. That is true, but it need not be run. The plain directory is deleted, with its marks:

- A step whose files outgrow its memory fails with `limit_exceeded`, which names `/dev/fuse`. No other builder could take it, since FUSE is part of the image.
- Inputs stay in memory up to all of `step_memory_bytes`, where a quarter of that used to send them to disk.
- Before Linux 6.6, where an ordinary user's overlay cannot lie on a tmpfs, all inputs are copies. A workspace step's changes are found by hashing them again, which is slow and right.

`TestAFileThatAVisitorAddsReachesNoStepOnDisk` was a known bug there, and now demands the refusal. `go test ./internal/builder/execute -mode only-copies` runs the tests as on such a kernel.

The rest of this report tells how things stood before.

**How it shows.** A program writes inside a builder's `scratch-*` while a step runs. It adds a file to an input directory, changes that directory's mode, or moves a subdirectory away and back. The step sees that, and its result is recorded. Removing or changing an input file is noticed.

**Found by.** A tester of [the fix for moved inputs](moved-input-removed.md).

**Cause.** A step may change its own directories, and a directory does not say who changed it. Since [early changes count as the step's own](visitors-rerun-steps.md), this is also missed in a step that changed an input, which a visit used to send round again.

**Fix, of a part.** No step can give a file to another user. So after a visit the builder looks at the owner of all that lies in the step's directory, and another user's file has the step [run again](directories-by-staging.md).
That covers what root adds and leaves on a builder that is not root. `TestAFileThatAnotherUserAddsReachesNoResult` fails without it.
It costs one `lstat` for each of the step's files, once a visitor has come, which is unmeasured.

**What is left.** A file that the builder's own user adds, one that is gone when the step ends, a changed mode and a move.

**What was tried.** A builder's directory has mode 700, so a visitor is root or the builder's own user. Each way to hide from those, or to name them, was tried by hand under Linux 7.3.

| way | what happened |
| --- | --- |
| A directory that may not be listed | Root's `du` lists it all the same, and its owner's `rm -r` of the data directory fails. |
| Cover it in the sandbox's mount namespace | Every other program still sees it. |
| A file system with no path | An ordinary user may not mount an ext4 image. In a private tmpfs, a file could still be added through `/proc/PID/cwd`. |
| fanotify, to name the writer | Without privileges it gives 0 for every process but the listener. |
| fanotify as root, on the whole file system | It gives a process id, but too late. For 500 runs of `touch` in a namespace, the writer had gone for 103 and 61 of 1,000 events, though the listener did nothing else. Steps' own short commands would pass for visitors. |
| An overlay for every step | Its upper directory has a path too. A file that was added there appeared in the step's `ls`, and was recorded. |
| FUSE, which is told the writer | It [failed ordinary programs](directories-by-staging.md#still-open), and its own files have paths again. |

Discarding each visited run would let a monitor's `du` [fail sound builds](du-fails-a-build.md).
Each way in the table failed, and only a whole file system of our own is left. Let no other program write in a builder's directory.

**Test.** `TestAFileThatAVisitorAddsReachesNoResult`, marked as a known bug.
