# An edge built on its own undeclared file among the sources

**How it showed.** Such a file may not be removed. An edge that read it and then wrote it afresh carried the old bytes into the new file, and the build said nothing.

**Cause.** Its calls are those of `copy_if_different` and `configure_file`, which ordinary projects use, and which must not be refused.

**Fix.** When the bytes have changed, the command is tried once without the file (`probe.go`), under guard, and that run is undone. If it makes the same bytes, it only compared.
If not, the clock may be the reason, so it is tried with the file and then without it again. If the middle run differs from two equal ones, the build fails and names the file.

**Test.** `test/ninja/testdata/rules/own_file_read_and_written_again.txtar`.

**Cost.** One more run of such an edge whenever its file changes, or three if it writes the time. Not measured. The file is away from its place meanwhile, and after a kill it comes back or is in `.quarry/displaced`.

**Rejected.** Running the edge twice with the file misses `sort -u`, and blames an edge that writes the date. Answering its looks as if the file were absent breaks `cp`, which then creates with `O_EXCL`.

**What is left.** An edge that both builds on its file and writes the time is not caught, nor one in the console pool.
