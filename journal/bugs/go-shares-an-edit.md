# Go's cache shared a package that was edited during its build

**How it showed.** A writer saved a file while `go build` ran. Other machines then built the earlier version, and got a program of the later one. `go clean -cache` did not help.

**Found by.** A tester of the store.

**Cause.** Go hashes a package's files, and its compiler reads them again. So the key is of one version, and the result of the other. Go's own cache has that flaw too, but keeps it to one machine.

**Fix.** New results go into Go's own cache. When the command ends, they are shared only if no source has changed since it began, in the main module, its workspace or their local replacements. A source is a Go file, an embedded file, or a directory that was moved. Of what Go's own cache already had, only the standard library is shared.

**Tests.** `TestGoSharesNothingThatWasEditedDuringItsBuild` and `TestAllModulesOfAWorkspaceAreWatched`.

**Cost.** 10 ms at the start. A writer that has compiled walks its modules once, uploads at the end, and keeps each result twice. What a killed command compiled is not shared, nor is that of one which writes Go files into the module.

**Still open.** Neither the protocol nor an archive says which bytes were compiled. So an edit goes unseen in an overlay, in Go's own tree or module cache, in a module that only `-modfile` names, behind a link to a directory, and outside any module. So does one of a file that is deleted before the end, or on a file server whose clock is behind.
`TestGoSharesNoEditOutsideItsModules` is expected to fail. A whole cure would have to see the compiler's inputs, as a `-toolexec` does, and has not been tried.
