# A cache node overwrote an operator's file named `ballast`

**How it showed.** Soon after its start, the node filled that file in its directory with random bytes.

**Found by.** `TestANodeDestroysNoFileOfTheOperators`, on a machine so busy that the node lived for long enough.

**Cause.** [The room that is held for stamps](pins-stop-collection.md) had a name that no guard of the directory covered.

**Fix.** The name begins with `.quarry-`, as the node's other loose files do.

**Cost.** None. No release had the old name.

**Test.** `TestTheBallastReplacesNoFileOfTheOperators`.
