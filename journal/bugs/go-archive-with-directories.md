# A module whose archive has entries for directories is called a checksum mismatch

**Found by** a tester of the clients. It is open.

**How it shows.** Both `init` and `vendor` refuse it.

**Cause, as read.** A later check hashes the unpacked files, which lack those entries.

**A fix to try.** Compare the path and version that the archive names.

**Test.** `go-module-with-directory-entries-is-a-checksum-mismatch.sh`, in `test/known`, is marked.
