# `remove` discarded the only copy

**How it showed.** A cluster grew from one cache node to four. The first fell silent before the others had copied its blobs, and `remove` let it go without `--force`. 60 of 60 outputs were lost.

**Cause.** A node that had never restarted was taken to have lost nothing. That is true of newcomers, but says nothing of what they never had. It was also false of a node that had found rot.

**Fix.** A dead node goes only if some other node is intact, which shows that every blob got its second copy, and no node that is not intact has restarted or found damage. `TestADeadCacheNodeGoesOnlyWithProofFromThoseThatStay` shows it.

**Cost.** Such a removal now waits for the node, or for `--force`.

**Rejected.** Demanding that all be intact: two newcomers beside a dead node wait for each other, so the replacement would always need `--force`.
