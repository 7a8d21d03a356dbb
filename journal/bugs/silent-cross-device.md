# With large inputs, `rename` and `copy_file_range` gave `EXDEV`

**How it showed.** A step that passed with small inputs failed once unrelated ones were added. It renamed an input directory with a path of over 256 bytes, or called `copy_file_range` on an input. On an unguarded builder any input directory did that. `listxattr` gave `ENOTSUP` in the same way.

**Found by.** A tester of the sandbox, and an audit of the journal.

**Cause.** Large inputs lie below an overlay. That moves a directory by noting its old path, which takes root and has a bound. And the kernel copies no range between two kinds of file system.

**Fix.** The step runs again with all its inputs copied, as small ones are, if it failed and its log names that error, or if its overlay [copied up](mapped-inputs.md) a directory that deep. The file server now lists no attributes, where it refused to.

**Tests.** `TestLargeInputsGiveTheResultOfSmallOnes` and `TestASilentRenameOfADeepDirectoryWorksWithLargeInputs`.

**Cost.** A second run and a copy of all inputs, also for a step that only writes below so deep a directory.

## Still open

A step that passes over the error in silence can still give another result with large inputs: for `copy_file_range`, for `getxattr`, which gives `ENOTSUP` in place of `ENODATA`, and on an unguarded builder for `rename`. A workspace step gets those errors whatever the size. `TestASilentCopyOfARangeWorksWithLargeInputs` is marked.

The kernel refuses these before it asks the server. BPF could see the refusal, but `cat`, `cp` and Go's library meet it on every file and then copy by other means. Nearly every large step would then run twice, on a full copy.
