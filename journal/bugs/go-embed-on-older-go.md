# `//go:embed` did not compile with Go 1.24 or 1.25

Found by a tester of the clients.

**How it showed.** The compiler said that it had no configuration for the embedded files.

**Cause.** An outline ended with the `//go:embed` lines. Up to Go 1.25, go skips comments while it looks for more imports, meets the end of the file, and then looks for no directive. Only the newest Go was tested.

**Fix.** Each outline ends with a declaration.

**Cost.** CI fetches a second release of Go.

**Test.** `TestTheOldestGoOfTheManualEmbedsFiles` takes the release from the manual.
