# With large inputs, `rename` and `copy_file_range` gave `EXDEV`

**How it showed.** A step that passed with small inputs failed once unrelated ones were added. It renamed an input directory with a path of over 256 bytes, or called `copy_file_range` on an input. On an unguarded builder any input directory did that. `listxattr` gave `ENOTSUP` in the same way.

**Found by.** A tester of the sandbox, and an audit of the journal.

**Cause.** Large inputs lie below an overlay. That moves a directory by noting its old path, which takes root and has a bound. And the kernel copies no range between two kinds of file system.

**Fix.** The step runs again with all its inputs copied, as small ones are, if it failed and its log names that error. A guarded builder copies directories that deep beforehand, so they can always be renamed (`staging/deep.go`). The file server now lists no attributes, where it refused to.

**Tests.** `TestLargeInputsGiveTheResultOfSmallOnes`, `TestASilentRenameOfADeepDirectoryWorksWithLargeInputs` and `TestADeepInputDirectoryCanBeMovedAfterAWriteAndAfterItsParent`.

**Cost.** A second run and a copy of all inputs after such a failure. The files below so deep a directory are copied for every run.

**What failed.** At first a step ran again whenever its overlay copied up a deep directory. Any write below one does that, as a tester of the fix found: `TestAWriteBelowADeepInputDirectoryTakesOneRun`.

## A step that keeps silent

One that passed over the error still gave another result with large inputs: for `copy_file_range`, and for `getxattr`, which gives `ENOTSUP` in place of `ENODATA`.

**Fix.** On a guarded builder, a BPF program sees each such refusal as the call returns (`sandbox/seams`), and the step runs again on copies. It counts `EXDEV` only between two files that the step sees in one file system, since small inputs meet the others too.
`cat`, `cp` and most languages' libraries meet the refusal on every file, and then copy by other means. So a refusal is taken back if the process reads the source and writes the target before it closes them. At first any read was enough, as a tester of builders found. The same tester found two more refusals, which now count: of `removexattr`, and of writing to a removed input through `/proc/self/fd`.
So do `ENOTSUP` for an attribute in `security.`, and `ENODATA` for the removal of an access control list. Only `ls` is passed over, which asks for the label of each file and prints the same either way. Under Linux 7.3 no other kind of attribute differed.

**Tests.** `TestASilentCopyOfARangeWorksWithLargeInputs` and `TestWhatAnOverlayRefusesInSilenceWorksWithLargeInputs` fail without it. `TestARefusalThatChangesNothingCostsNoRun` guards the cost.

**Cost.** While a guarded step runs, and for 3 s more, each system call of the machine runs the program. That is unmeasured; [a like one](../logging-look-ups.md) takes about 50 ns a call.

**What failed.** The supervisor held each `copy_file_range` under an overlay, and made the copy itself. Under a timer of 1 ms, 365 of 50,000 calls then failed, against none with small inputs. And a copy ignored the step's `ulimit -f`.

## Still open

The size of the inputs is part of a step's identity, so each run of one step meets the same refusal. A workspace step meets it whatever the size.

- An unguarded builder has no BPF, and can hear of a call only by holding it, which failed as above. There `rename` is refused too. `TestAnUnguardedBuilderHearsOfASilentRefusal` is marked.
- A step may copy by other means, and write down that it had to. Its calls are those of `cp`, so only running nearly every large step twice would catch it. `TestAStepCannotTellHowItHadToCopyALargeInput` is marked.
- A kernel that preempts BPF programs can skip one for a call, and does not say whose. None was at hand to try.

**Also open.** An unguarded builder takes a failed step's word for the refusal, and repeats it with copies. A flaky test that prints those words so gets one run that no count shows (`TestAnUnguardedBuilderHidesNoRunThatNamesARefusalOfItsOverlay`).
Counting it would call every step flaky that really meets the refusal, and a builder's report has no field for the runs before its last.
