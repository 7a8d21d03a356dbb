# An edge can build on its own undeclared file among the sources

**Open.** Such a file may not be removed. If the edge appends to it, or finds its work done although an input has changed, the build fails and names it.
But if the edge reads it and then writes it afresh, the old bytes can reach the new file unnoticed.

**Cause.** Its calls are those of `copy_if_different` and `configure_file`, which ordinary projects use, and which must not be refused.

**Test.** `test/ninja/testdata/rules/own_file_read_and_written_again.txtar`. No fix was tried. One would be to answer the edge's looks as if the file were absent, without moving it.

Earlier releases removed the file first, and so got this right at the price of losing users' files.
