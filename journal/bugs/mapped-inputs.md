# A mapped input kept its old bytes

**How it showed.** A step read an SQLite database among its inputs through a mapping, changed a row through a second connection, and read the old row. That took over 8 MiB or 1,024 inputs, or a workspace.

**Found by.** A tester of the sandbox.

**Cause.** Such inputs lie below an overlay, which copies a file up before its first change. A mapping stays with the lower file, and so does one that is made later from an older descriptor.

**Fix.** From Linux 5.15 an overlay asks for a file's flags as it copies it, so the file server hears of each copy while the step waits. It then looks for that file among the step's descriptors and mappings. If it is there, the step runs again with the changed inputs in its upper directory from the start.
A builder without FUSE, or with an older kernel, repeats each run that leaves an input changed in place. Without FUSE, the tracer also tells of a workspace step that opens an input to write, so removing it afterwards or putting its time back hides nothing: `TestAWorkspaceStepsMappingFollowsAWriteThatLeavesNoSign`.

**Tests.** `TestLargeInputsGiveTheResultOfSmallOnes` and `TestAWorkspaceStepsMappingFollowsItsWrite`. `TestAWriteToAnInputThatIsNoLongerOpenTakesOneRun` guards the cost.

**Cost.** Each copy reads the descriptors and mappings of the step's processes. Without FUSE, a workspace step now runs twice even if it only opens an input to write.

**What was not chosen.** Repeating every run that changes an input would double most steps of a ninja build in an old directory. Holding `mmap` with seccomp can fail it with `EINTR`.

## An input that is only open

It might be mapped later, so its change cost a second run too. A guarded builder now [has the kernel note](silent-cross-device.md#a-step-that-keeps-silent) each file that a step maps, by the low 12 bits of its inode number. The run stands if no input that was in use at its copy is among those. If the kernel may have missed a call, every file counts as mapped.
`TestAStepThatChangesAnOpenInputRunsOnce` and `TestAWorkspaceStepThatChangesAnOpenInputRunsOnce` fail without that.

## Still open

An unguarded builder cannot see a mapping that has come and gone, so there such a step runs twice. `TestAnUnguardedStepThatChangesAnOpenInputRunsOnce` is marked.

One way to an old mapping is left, and was never seen: a second process may open the file in the instant between the look and the end of the copy. Without FUSE, a step that runs [unobserved](cut-transfers.md) is repeated if it changes or removes any input.
