# `-o` deleted files through a mount

**How it showed.** A user had mounted a directory inside an earlier output. The next `build -o` deleted that directory's files.

**Cause.** The old output is renamed aside, which takes the mounts below it along, and is then removed by a walk that enters them.

**Fix.** Before anything is replaced, each old tree is walked with `RESOLVE_NO_XDEV`, which also stops at a bind mount of the same file system. A mount fails the command, and all outputs stay as they were.
A removal that merely stopped at the mount would have lost nothing either, but would have left the mount under a scratch name.

**Test.** `TestAnOutputThatHoldsAMountIsNotReplaced` and `TestAnOutputThatHoldsAMountedFileIsNotReplaced`. The first fix overlooked mounted files.

**Cost.** One more listing of each directory of an old output, and one call for each file. Not measured.
