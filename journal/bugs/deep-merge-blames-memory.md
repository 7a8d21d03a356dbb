# A merge that was too deep blamed `memory_bytes`

**Found by** a tester of the limits.

**How it showed.** The message named the wrong limit.

**Cause.** One error stood for three limits.

**Fix.** Depth and a listing's size have their own. `TestADeepMergeNamesItsOwnLimit` shows it.

**Cost.** None.
