# A Go suite that `TestMain` runs is called no test

**Found by** a tester of the clients. It is open.

**How it shows.** `quarry test` exits with 1, though the output `tests` passes.

**Cause, as read.** A result with no case is taken for no match.

**A fix to try.** Give such a package a case of its own.

**Test.** `go-suite-run-by-testmain-is-called-no-test.sh`, in `test/known`, is marked.
