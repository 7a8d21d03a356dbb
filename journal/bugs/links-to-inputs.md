# A hard link to an input was copied short

**Closed** on [guarded builders](../guarded-builders.md), whose overlays follow file handles. **Closed** on unguarded ones too. Linking an input copies it up, and removing it leaves a whiteout, so every input that was ever linked has an entry in the upper directory. An unobserved run with any such entry is now discarded, and the next has those inputs there from the start. `TestAnInputAndItsPassingLinkAreOneFile` fails without that. Linux 7.3 joined the names anyway, so there it fails only by its count of runs.
It costs a second run to an unobserved step that changes one of many inputs. As no run with split names counts any longer, `copy_file_range` is no longer held, and the code for stale sizes is gone.

The rest of this report tells how things stood before.

**How it showed.** In a workspace step with the input `a`, `ln a b; echo longer >a; cp b c; echo longer still >b; cp a d` left 7 bytes in `d`, and that was recorded.

**Found by.** A test of translated edges.

**Cause.** An overlay knows an input by its lower file, and a new link by the upper one. It joins the two only with `CAP_DAC_READ_SEARCH` on the machine. So it keeps two inodes, each with its own size, and `copy_file_range` stops at the stale one.

**Fix.** Under an overlay the builder holds that call. If the size that the overlay keeps, which `FIONREAD` tells, is not the true one and [cannot be renewed](growing-file-refused.md), the call fails with `EXDEV`, as it does between file systems. Programs then read and write.

**Tests.** `TestALinkToAnInputIsCopiedWhole` and `TestAnInputIsCopiedWholeAfterItsLinkHasGone` fail without the fix.

**Cost.** Each such call waits for the supervisor, which is unmeasured, and a signal can interrupt that wait as it can the copy. A program with no other way fails where it would have got a stale size.

**What failed.** At first every `copy_file_range` in an overlay failed. A tester of the fix found that this broke steps that call Python's `os.copy_file_range`. `TestCopyFileRangeWorksInAnOverlay` shows that.

## The two names were two files

They had different inode numbers and separate locks, and a `chmod` of one might not give access through the other. A tester found that `ln a b; cp b a` emptied both and exited with 0, where `cp` would refuse.

**Fix.** A file that lies in the upper directory from the start has no such flaw. So a run that may have linked an input is discarded, also if it failed, and the step runs again with such inputs copied there.

| step | the sign | what is copied |
| --- | --- | --- |
| observed | It made a hard link, and had not [replaced the source](failed-removal-hides-a-link.md) before. | the inputs that it changed, linked or removed, if their last names are those of a link's or a move's source; all of them if a link may have followed a symbolic one, or if none has such a name and a copied-up file is left with several |
| any other | It left several names for a file that the overlay had copied up. Or it failed, and left an input copied up but unchanged, as `git clone` does. | all inputs that it changed, linked or removed |

If the second run links yet other inputs, a third has them all there.

**Tests.** `TestALinkToAnInputSharesItsLocks`, `TestAnInputAndItsLinkAreOneFile` and `TestAnInputAndItsPassingLinkAreOneFileInAWorkspace` fail without the fix.

**Cost.** Such a step [runs twice, or rarely three times](links-run-twice.md). So can an unobserved one that fails after a `chmod` which changed nothing. A step under an overlay that changes an input, and is unobserved or makes a link, has its files looked at once more, which is unmeasured.
The copies count as the step's own files, as those that the overlay copies up do, so [rot in them](unverified-files.md) is not noticed.

**What failed.** At first a link to a new file in a removed input's place counted too. A tester of the fix found that every translated edge after one with a link then ran twice, and that `git clone` of an input still failed. Both are cases of the second test.
A second link on each lower file would join the names, but steps would see that link, which was [a worse bug](inputs-as-links.md).
Reconfiguring the overlay after a `link` makes the kernel forget unused inodes, and was tried by hand. It joined the names, but not those of an open file.
It also gave another input, which had been written to, a new inode number, and would do so at any moment under programs that compare those.
Exchanging the input with a temporary link to it, so that both names get the new inode, was tried by hand too. The overlay refused that `renameat2`, and the names stayed apart.

## Still open

A step that succeeds, and is not observed, leaves no sign if it removes one of the two names before it ends, or links only a symbolic link. Until then they are two files, and if its calls [cannot be held](unseen-refusals.md), it can get the short copy.
`TestAnInputAndItsPassingLinkAreOneFile` shows it.

**The attempt.** The step's filter held `link`, as it holds `copy_file_range`, so that the builder would learn of each. Under a timer of 1 ms, 72 and 62 of 20,000 calls of Python's `os.link` then failed with `EINTR`, against none before.
That would harm steps that link only their own files, so it was dropped. What such a step leaves is the same as after a `chmod` of the input, and running each of those twice was not judged worth it.
