# A copy of a growing file was refused

**Superseded.** The call is [no longer held](links-to-inputs.md).

**How it showed.** In an overlay, one process appended to a log while another called `copy_file_range` on it. The call failed with `EXDEV` in nine of ten steps, though no link was made.

**Found by.** A tester of [the fix for stale sizes](links-to-inputs.md), which caused it. No release had it.

**Cause.** A write raises the true size first, and the overlay's afterwards. In between, the size looks stale.

**Fix.** If the sizes differ, the builder asks the overlay to remove an attribute that no file can have. That waits for the write, and makes the overlay take over the true size. So a size that a link left stale is mended too, and the call is refused only if the size is still wrong.

**Tests.** `TestCopyFileRangeReadsAGrowingFileInAnOverlay` fails without the fix. `TestCopyFileRangeReadsALinkedInputWhole` covers the mended size.

**Cost.** Three more calls when the sizes differ, which is unmeasured. A `splice` into the file holds its lock while it waits for a pipe, so the builder waits for 5 s at most. No manual promises what the overlay does here, so the size is checked again afterwards.

**Not taken.** Asking for the size again for a while would fail whenever the writer is off the processor for longer.
