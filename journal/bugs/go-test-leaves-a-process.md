# A Go test that left a process passed

Found by a tester of the clients.

**How it showed.** A test left a helper on its standard output. `go test` failed with "Test I/O incomplete", and `tests` passed.

**Cause.** The test wrote to a file or to the step's own output, and nobody waited for that to close.

**Fix.** It gets a pipe, and the wait of go: a tenth of `-timeout`, at least 5 s, and without end if there is no timeout. This one rule is copied from go, since `go test -n` does not print it. Leaving every test to go would have it link each again.

**Cost.** Such a test takes a minute longer by default, as with go.

**Test.** `TestAGoTestThatLeavesAProcessOnItsOutputFails`.
