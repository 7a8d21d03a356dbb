# Partly open: a read-only directory among an edge's files broke the undo

**How it showed.** An ordinary user's edge copied a read-only tree. A rerun that ninja would skip could not be undone, and every later build failed, by Quarry or ninja. Root never meets this.

**Found by.** A tester of the clients.

**Cause.** Files cannot be removed from such a directory, or moved into it, and the directory itself cannot be set aside.

**Fix.** If setting aside, putting back or undoing is refused, the directories are opened for that one call (`despiteModes`). An undo also restores the modes of directories. A step's result is still not put in a read-only directory.

**Wrong guess.** Mending only the undo. A tree that ninja had copied then stayed in the edge's way, and the build was refused.

**Still open.** If an edge leaves a directory that its owner may not enter, as with `chmod 0`, Quarry cannot see the files there. Builds after its next run fail until the directory is opened.
Opening such a directory too for the one call was tried. An old file then took the place of the new one, and the build succeeded, which is worse.

**Tests.** `rules/undo_in_read_only_directories`; `rules/edge_closes_its_directory` is marked as a known bug. **Cost.** None where nothing is refused.

**Outcome.** The command now finds its old files, and fares as it does under ninja. See [the new rules](../ninja-rules.md).
