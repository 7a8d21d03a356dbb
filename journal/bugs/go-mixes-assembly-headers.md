# Go's cache mixed two sets of assembly headers

**How it showed.** Two copies of Go had the same programs, and differed in a header of `pkg/include`. One got the standard library's assembly as the other had made it. 0.8 does that too.

**Found by.** A reader of [the fix for two compilers](go-mixes-two-compilers.md). The gateway's developer reproduced it.

**Cause.** Go's key for a package has only the headers of its own directory, and the toolchain's digest had only programs.

**Fix.** The digest also has the headers of `pkg/include`, `src/runtime` and `src/runtime/cgo`. In Go 1.26 the standard library includes no others from another directory. So every key is new.
An edit of a `.s` or `.h` file during a command now keeps its results back, as [that of a Go file](go-shares-an-edit.md) does.

**Tests.** `TestGoSharesNothingBetweenTwoSetsOfAssemblyHeaders` and `TestEveryPlaceThatGoBuildsFromIsWatched`.

**Cost.** Each go command reads about twenty small files more.
