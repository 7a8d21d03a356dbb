# A slow Go generator failed for a file of another system

**Found by** a run of the end-to-end tests on a busy machine of 8 cores.

**How it showed.** `TestAGoFileWhoseNameIsNotUTF8IsNeverDropped` failed once, for a file whose name ends in `_windows.go`.

**Cause.** The generator writes stand-ins for some files, and then runs `go list`. go indexes a directory only once its files are 2 s old, and with the index it reports a syntax error even in a file that it would leave out. So the recipe depended on how quickly the generator ran.

**Fix.** The list is made with `GODEBUG=goindex=0`, as the plan already was. Its cost was not timed.

**Test.** `TestAListDoesNotDependOnTheAgeOfFiles`.
