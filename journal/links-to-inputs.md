# A hard link to an input was copied short

**How it showed.** In a workspace step with the input `a`, `ln a b; echo longer >a; cp b c; echo longer still >b; cp a d` left 7 bytes in `d`, and that was recorded.

**Found by.** A test of translated edges.

**Cause.** An overlay knows an input by its lower file, and a new link by the upper one. It joins the two only with `CAP_DAC_READ_SEARCH` on the machine. So it keeps two inodes, each with its own size, and `copy_file_range` stops at the stale one.

**Fix.** Under an overlay the builder holds that call. If the size that the overlay keeps, which `FIONREAD` tells, is not the true one and [cannot be renewed](growing-file-refused.md), the call fails with `EXDEV`, as it does between file systems. Programs then read and write.

**Tests.** `TestALinkToAnInputIsCopiedWhole` and `TestAnInputIsCopiedWholeAfterItsLinkHasGone` fail without the fix.

**Cost.** Each such call waits for the supervisor, which is unmeasured, and a signal can interrupt that wait as it can the copy. A program with no other way fails where it would have got a stale size.

**What failed.** At first every `copy_file_range` in an overlay failed. A tester of the fix found that this broke steps that call Python's `os.copy_file_range`. `TestCopyFileRangeWorksInAnOverlay` shows that.

## Still open

The two names have different inode numbers and separate locks, and a `chmod` of one may not give access through the other. A tester found that `ln a b; cp b a` empties both and exits with 0, where `cp` would refuse. `TestALinkToAnInputSharesItsLocks` shows it.
A step whose calls [cannot be held](unseen-refusals.md) can still get the short copy.

A file that lies in the upper directory from the start has no such flaw, as a try by hand confirmed. So a workspace step could run again with the inputs that it linked placed there.
That was not built: every step that links an input would run twice, and other steps' links are not observed.

A second link on each lower file would join them, but steps would see that link, which was [a worse bug](inputs-as-links.md).
Reconfiguring the overlay after a `link` makes the kernel forget unused inodes, and was tried by hand. It joined the names, but not those of an open file.
It also gave another input, which had been written to, a new inode number, and would do so at any moment under programs that compare those.
Exchanging the input with a temporary link to it, so that both names get the new inode, was tried by hand too. The overlay refused that `renameat2`, and the names stayed apart.
