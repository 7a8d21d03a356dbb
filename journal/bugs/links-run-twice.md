# Open on unguarded builders: a link to an input makes a step run twice

**Closed** on [guarded builders](../guarded-builders.md), whose overlays have an index. An unguarded one repeats any step that changes, removes or links an input in an overlay, unless it was observed to make no hard link. The rest of this report tells how things stood before.

**How it shows.** A step that runs `ln in out` or `cp -al` on inputs in an overlay counts two executions, and `git clone` of an input three. Without faults, a step that succeeds should run once.

**Found by.** A tester of [the fix for links to inputs](links-to-inputs.md), whose cost this is.

**Cause.** In the first run the two names are two files, so it is discarded.

**The attempt.** A run was let stand if it succeeded and left each linked input unchanged. `TestALinkToAnInputSharesItsLocks` and `TestAnInputAndItsPassingLinkAreOneFileInAWorkspace` then got wrong results.
Those steps write to neither name: they lock the names or compare their inode numbers, as `tar` does too. That leaves no mark on the files, and the tracer does not report `flock` or `fstat` of an open file. So the second run stays.

**A second attempt** asked Linux 7.3, in a user namespace, for an overlay that keeps a copy's origin. It dropped `index=on` for want of file handles, and refused `metacopy=on` beside `userxattr`.

**What was spared.** `cp -l` asks that symbolic links be followed, so an observed step that used it on its own file ran again if it had changed any input.
That now takes a source with the last name of a symbolic link among the inputs, or of something that the step linked or moved. The case "cp -l of its own" of `TestAnInputAndItsLinkAreOneFile` fails without this, and `TestASymbolicLinkHidesNoLink` guards it.

A step that changes an input and links a file of its own still runs twice if:

- it is observed, and that file has such a name, or the last name of a changed input, or the step has moved an input;
- it leaves the file unreadable to a builder that is not root, which then cannot tell where the file came from.

**Cost.** The time of the further runs, which is unmeasured.

**Test.** `TestAStepThatLinksAnInputRunsOnce` is marked as expected to fail.
