# A failed build's pin was `lost` though nothing on its list was gone

**How it showed.** A build passed a generator's hit whose recipe had been collected, and then failed. Its pin said `lost` from the start, and left out the outputs of that recipe's steps.

**Found by.** The simulator, whose rules for pins then excused it.

**Cause.** The scheduler still had the recipe in memory, so the build went on to its steps. Hits are retained only before a build waits or ends, and one that had failed reran nothing. A survey without that memory found fewer steps than the build had counted. A remembered directory did the same.

**Fix.** A failed build that finds such a recipe or directory gone starts again, without that hit. It then does what a scheduler without the memory would have done. If its failure lies elsewhere, it meets that again at once, and reruns nothing.

**Rejected.** Storing the tree again from memory: a page may remember only what was selected from a directory, and not its bytes.

**Cost.** A build whose failure lies behind a collected tree reruns that tree's step first.

**Tests.** `TestARecipeThatWasCollectedBeforeAFailedBuildMakesNoPinLost`. The simulator's excuse is gone.
