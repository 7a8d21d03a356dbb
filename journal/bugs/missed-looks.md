# Two looks that the tracer missed

**How it showed.** A step that listed `notes (deleted)` stayed a hit when a file was added there. A step with its own root that read through `/dev/shm/link/file` stayed a hit when the file changed.

**Cause.** The tracer learns a descriptor's path from `/proc`, which adds ` (deleted)` to a file that has no name, and it believed the text. Under an own root it stopped at `/dev/shm`, which is a link to `/tmp`.

**Fix.** A path with that ending counts as a name if it leads to the descriptor's own inode. A walk goes on through `/dev/shm`, and notes that it passed there, since a step with a mount in it has no such link.

**Test.** `TestWorkspaceResultServesNoTreeThatLooksDifferent`.

**Cost.** Two system calls for such a name.
