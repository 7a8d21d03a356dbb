# With large inputs, `rename` and `copy_file_range` gave `EXDEV`

**How it showed.** A step that passed with small inputs failed once unrelated ones were added. It renamed an input directory with a path of over 256 bytes, or called `copy_file_range` on an input. On an unguarded builder any input directory did that. `listxattr` gave `ENOTSUP` in the same way.

**Found by.** A tester of the sandbox, and an audit of the journal.

**Cause.** Large inputs lie below an overlay. That moves a directory by noting its old path, which takes root and has a bound. And the kernel copies no range between two kinds of file system.

**Fix.** The step runs again with all its inputs copied, as small ones are, if it failed and its log names that error. A guarded builder copies directories that deep beforehand, so they can always be renamed (`staging/deep.go`). The file server now lists no attributes, where it refused to.

**Tests.** `TestLargeInputsGiveTheResultOfSmallOnes`, `TestASilentRenameOfADeepDirectoryWorksWithLargeInputs` and `TestADeepInputDirectoryCanBeMovedAfterAWriteAndAfterItsParent`.

**Cost.** A second run and a copy of all inputs after such a failure. The files below so deep a directory are copied for every run.

**What failed.** At first a step ran again whenever its overlay copied up a deep directory. Any write below one does that, as a tester of the fix found: `TestAWriteBelowADeepInputDirectoryTakesOneRun`.

## Still open

A step that passes over the error in silence can still give another result with large inputs: for `copy_file_range`, for `getxattr`, which gives `ENOTSUP` in place of `ENODATA`, and on an unguarded builder for `rename`. A workspace step gets those errors whatever the size. `TestASilentCopyOfARangeWorksWithLargeInputs` is marked.

The kernel refuses these before it asks the server. BPF could see the refusal, but `cat`, `cp` and Go's library meet it on every file and then copy by other means. Nearly every large step would then run twice, on a full copy.

**An attempt.** The supervisor held each `copy_file_range` under an overlay, and made the copy itself with the step's descriptors. The marked test passed, but large steps then differed in new ways, also for files of their own. Under a timer of 1 ms, 365 of 50,000 calls failed, against none with small inputs. And a copy ignored the step's `ulimit -f`. That was dropped.

The size of the inputs is part of a step's identity, so each run of one step meets the same refusal.
