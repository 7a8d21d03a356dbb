# Go's cache shared a package that was edited during its build

**How it showed.** A writer saved a file while `go build` ran. Other machines then built the earlier version, and got a program of the later one. `go clean -cache` did not help.

**Found by.** A tester of the store.

**Cause.** Go hashes a package's files, and its compiler reads them again. So the key is of one version, and the result of the other. Go's own cache has that flaw too, but keeps it to one machine.

**Fix.** New results go into Go's own cache. When the command ends, they are shared only if no source has changed since it began: in the main module, its workspace, their local replacements, what they link to, and Go's own tree. A source is a Go file, an embedded file, or a link or directory on the way to one. A tester of this fix found that links above the module had been left out.
A command whose sources may lie elsewhere shares nothing: one with `-overlay` or `-modfile`, or outside any module. Nor is anything shared that Go's own cache already had.

**Tests.** `TestGoSharesNothingThatWasEditedDuringItsBuild`, `TestGoSharesNoEditOutsideItsModules`, `TestASwitchedLinkToTheCheckoutIsAnEdit` and `TestAllModulesOfAWorkspaceAreWatched`.

**Cost.** 10 ms at the start. A writer that has compiled walks those trees once, uploads at the end, and keeps each result twice. What a killed command compiled is not shared, nor is that of one which writes Go files into the module.

**Still open.** Neither the protocol nor an archive says which bytes were compiled. So an edit goes unseen in a file that is deleted before the end, in the read-only module cache, in a file outside the module that the command names, and on a file server whose clock is behind.
A change of a directory's entries cannot count, since `go build -o` makes one: the case "a new program is no edit" holds that. `TestGoSharesNoEditOfAFileThatIsThenDeleted` is expected to fail.
