# `--events` emptied a source

**Found by.** A tester of the clients.

**How it showed.** The flag named a source. The build used the empty file, and succeeded. `timeline -o` overwrote any file too.

**Cause.** The file was truncated before sealing, and compared only with the top recipe.

**Fix.** It is opened after sealing, by [one guarded way to write](../users-files.md), and replaced by a rename, which spares hard links. Opening it later was not enough: the last build's events would be part of a source directory, and no build would be a hit. So sources that hold the file are sealed again.

**Cost and limits.** That second sealing. `wait --events` and `timeline -o` refuse a file with other text. An empty file inside a source directory is taken, since `touch` and `mktemp` make those.

**Tests.** `TestNoCommandDestroysAFileInAHostilePlace`, `TestEventsAmongTheSourcesChangeNoBuild`.
