# Open: a swapped dyndep file makes a script run that ninja would skip

**How it shows.** In seed 749 of the differential test, an edit that keeps its time makes a dyndep file stale. Quarry swaps in the right one, and the script `importer` then runs on the user's disk. Ninja runs nothing. That breaks the first [rule](../ninja-rules.md). No byte was seen to be lost, but such a run could overwrite an edited output.

**Cause, as read from the log.** The new file gives the script a newer input, so it seems due. A swap should be refused if it can make a later script due.

**Also open.** In seeds 716, 725 and 839 an output has been overwritten, and Quarry's advice is to remove it or to use `--redo`. The test takes the second, which does not help there: the edge builds on the damaged file, as under ninja. It then fails by name, or is listed as unverified. Those three seeds fail, and have no mark of their own.

**Test.** `TestASwappedDyndepFileRunsNoScriptThatNinjaWouldSkip` is marked.
