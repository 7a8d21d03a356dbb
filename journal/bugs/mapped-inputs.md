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

## A mapping that is made during the copy

A second process may open the input after the server has looked at it, and before the copy is complete. That descriptor leads to the old file too. This had only been reasoned out. With 18,000 descriptors to make the look long, a test showed the old bytes at its first try, guarded or not.

**Fix, on guarded builders.** The BPF program now notes only mappings of an input's original, with their time. It tells an original by the real file behind the overlay's, and takes whatever is not on a tmpfs for one. A run is repeated if such a mapping came after the look began. `TestAMappingThatIsMadeDuringACopyFollowsTheWrite` fails without it, and `TestAMappingBeforeOrAfterACopyCostsNoRun` guards the cost.
A step whose files are on a volume now runs twice if it changes an input and then maps it.

**Fix, on unguarded builders.** Only an observed workspace step was affected, since any other that changes an input runs again anyway. The tracer holds each of its calls that takes a path, so it can keep the two from overlapping. A call that may copy an input up, and another thread's call that opens or runs that file, now take turns. An earlier open has then ended before the server looks, and a later one gets the copy.

The tracer is not told when a call ends. It knows that from the thread's next held call, from its end, or from `/proc/TID/syscall` if the thread waits in anything else. A thread that stays busy shows none of those. After 250 ms the tracer therefore gives the run up as one that it could not observe. Like any such run, it is repeated with the changed inputs in its upper directory, and its result depends on all inputs.

The test now also copies by `chmod` and `rename`, and has a writer that stays busy. With the turns switched off, four of its six unguarded cases showed the old bytes. With them none did, and four took a single run, on three busy cores. Each call that writes or renames now costs the tracer a look-up of its path, and each open a copy of its name. That was not timed.

These ways were weighed, and not built:

| way | why not |
| --- | --- |
| Repeat every run that changes an input | It is sure, and doubles most steps of a build in an old directory. |
| Repeat it only if another thread could run during the copy | It is sure too, and doubles pipelines, `gcc -pipe` and `make -j`. |
| Let the input's attributes expire, so that the server hears of each open | A thread that has passed that check, and has no descriptor yet, is still missed. |
| Repeat a run in which two such calls overlap | It costs a run where a short wait will do. |
| Have the tracer make the copy while it holds the call | The server would not know for which run it is, and an open that was let go just before is still missed. |
| Take a lease, which fails while anybody else is opening the file | A step's open with `O_NONBLOCK` could fail for it. |
| Take a thread's user time as proof that its call has ended | The kernel scales that figure, so it can grow during a long copy. |

## Still open

An unguarded builder cannot see a mapping that has come and gone, so there such a step runs twice. `TestAnUnguardedStepThatChangesAnOpenInputRunsOnce` is marked.

The look is no snapshot, so it could miss a mapping whose process forks and ends during it. That was only reasoned out. Without FUSE, a step that runs [unobserved](cut-transfers.md) is repeated if it changes or removes any input.
