# Go's shared cache gave a clean machine another commit's results

**How it showed.** A machine with empty caches built a cgo program with the header of an earlier commit. Another printed `ok (cached)` for a commit that broke the test.

**Found by.** A tester of the clients, and for tests a tester of the connectors. Headers of assembly and the module index were found in the source of the `go` command.

**Cause.** Everything was shared, though many of Go's keys leave out an input, or go by sizes and times.

**Fix.** [Only a package whose key covers all its inputs is shared](../go-cache.md#what-is-shared), under a key that 0.8 did not use. The rest lies in Go's own cache.

**Tests.** `TestGoSharesNothingThatItsKeyDoesNotCover`, `TestWhatTheLastReleaseSharedForGoIsNoHit` and `TestGosCompilerIsHeardOnEveryMachine`.

**Cost.** Each machine runs its own tests and `vet`, and compiles its own cgo and assembly.
