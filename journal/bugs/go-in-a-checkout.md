# A Go that lies in a git checkout is stored without its programs

**Found by** a tester of the clients. It is open.

**How it shows.** Every build fails, and the advice is to do the same again.

**Cause, as read.** The upload leaves out what git ignores.

**A fix to try.** Take a `GOROOT` whole.

**Test.** `go-built-from-source-is-uploaded-without-its-programs.sh`, in `test/known`, is marked.
