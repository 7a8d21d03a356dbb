# A killed `restore` blocked its repeat

**How it showed.** After SIGKILL, the next `cluster restore` refused the directory, saying that Quarry had not made `creating`.

**Found by.** A tester of the operator's tools.

**Cause.** Only a node marked a directory as its own.

**Fix.** `restore` marks it too, once nothing is left to refuse.

**Test.** `TestARestoreIsRepeatedOverWhatAKilledOneLeft`.

**Cost.** None.
