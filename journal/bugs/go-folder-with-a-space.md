# A folder `util copy` breaks the Go package `util`

**Found by** a tester of the clients. It is open.

**How it shows.** The compile cannot find its files.

**Cause, as read.** Import paths are cut at their first space.

**A fix to try.** Cut only the ending that `go list` gives a test's variant.

**Test.** `go-copy-of-a-folder-breaks-the-original.sh`, in `test/known`, is marked.
