# Go's cache shared a package that was edited during its build

**How it showed.** A writer saved a file while `go build` ran. Other machines then built the earlier version, and got a program of the later one. `go clean -cache` did not help.

**Found by.** A tester of the store. Testers of the fix found links above the module, and a workspace's `vendor`.

**Cause.** Go hashes a package's files, and its compiler reads them again. So the key is of one version, and the result of the other. Go's own cache has that flaw too, but keeps it to one machine.

**Fix.** New results go into Go's own cache. When the command ends, they are shared only if no source has changed since it began. A source is a Go file, an embedded file, or a link or directory on the way to one.
The first fix looked where users edit, and kept missing places. It now looks at all that Go takes packages from: its own tree, the main module, the workspace, local replacements, `vendor`, and the modules in its cache that have a sum. One that the command has itself downloaded must have that sum.

A deleted file shows only in its directory's time, which `go build -o` changes too. So there are two looks. The first comes with the first compiled package, when Go has chosen its files and linked nothing new, and no directory may have changed [since the first compiler started](go-keeps-back-after-a-new-file.md). At the second, no name may have gone, and no directory may be another. Go's own caches are passed over, since jobs put them in the checkout. A tester of that fix found the last two, and that in a container a first write below a directory looked like its move. On an overlay, a directory above the sources therefore goes by its inode.

A command whose sources may lie elsewhere shares nothing: one with `-overlay` or `-modfile`, one that names a file or a version, or one outside any module. Nor does one on a file server, whose clock may be behind. Nor is anything shared that Go's own cache already had.

**Rejected.** Reading a package's files from its archive: `-trimpath` hides their places. inotify: it has limits that a monorepo passes, and macOS lacks it.

**Cost.** 10 ms at the start. A writer that has compiled walks those trees twice, uploads at the end, and keeps each result twice. What a killed command compiled is not shared, nor is that of one which writes Go files into the module, or deletes any file there, or makes one during its first compiles.

**Tests.** `TestGoSharesNothingThatWasEditedDuringItsBuild`, `TestGoSharesNoEditOutsideItsModules`, `TestGoSharesNoEditOfAFileThatIsThenDeleted`, `TestEveryPlaceThatGoBuildsFromIsWatched`, `TestAFirstWriteBesideAModuleOnAnOverlayIsNoEdit`, `TestNamedFilesAndVersionsAreStray`, `TestASwitchedLinkToTheCheckoutIsAnEdit` and `TestAllModulesOfAWorkspaceAreWatched`. No test has a file server.
