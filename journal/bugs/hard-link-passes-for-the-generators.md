# An output that was a hard link passed for the generator's file

**How it showed.** Ninja made an output with `ln -f`, and the command later changed. The build failed, and called the edge's own output a leftover.

**Found by.** The differential test, with seed 700460.

**Cause.** An output that was born before the manifest counts as the generator's, and a hard link has its source's birth.

**Fix.** A declared output in a separate build directory that has another name too is its edge's, if ninja's log has that edge.

**Test.** `edits/hard_link_made_by_ninja`. **Cost.** None.
