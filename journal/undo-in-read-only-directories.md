# A read-only directory among an edge's files broke the undo

**How it showed.** An ordinary user's edge copied a read-only tree. A rerun that ninja would skip could not be undone, and every later build failed, by Quarry or ninja. Root never meets this.

**Found by.** A tester of the clients.

**Cause.** Files cannot be removed from such a directory, or moved into it, and the directory itself cannot be set aside.

**Fix.** If setting aside, putting back or undoing is refused, the directories are opened for that one call (`despiteModes`). An undo also restores the modes of directories. A step's result is still not put in a read-only directory.

**Wrong guess.** Mending only the undo. A tree that ninja had copied then stayed in the edge's way, and the build was refused.

**Test.** `rules/undo_in_read_only_directories`. **Cost.** None where nothing is refused.
