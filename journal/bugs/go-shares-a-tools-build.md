# Go's cache shared what a `-toolexec` had rewritten

**How it showed.** After one `go build -a -toolexec=AGENT` by a writer, everybody's plain build had the instrumented code. 0.8 does that too.

**Found by.** A tester of the connectors.

**Cause.** A wrapper that passes `-V=full` through leaves Go's key as it is.

**Fix.** `quarry gocacheprog` reads `GOFLAGS` and the arguments of its ancestors, and shares nothing under that flag. The standard library is no longer shared out of Go's own cache, where such a build may have left it. A result that another command has replaced there is passed over. The keys have a new version.

**Wrong guess.** The tests of edits use `-toolexec` to time their edit, so they went on passing for the wrong reason. A marked test that stopped failing showed that. They now hide the flag.

**Cost.** A writer shares the standard library only if it has compiled it under `GOCACHEPROG`.

**Test.** `TestGoSharesNothingThatAToolHasRewritten`.
