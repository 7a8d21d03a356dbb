# `builds` listed a build twice

**How it showed.** A build was forgotten, and its `--key` was used again. For up to five minutes, the new build was listed in its own place and in that of the old one.

**Found by.** A tester of the operator's tools.

**Cause.** The leader's index kept the old row, and looked its record up by id. A key gives the same id again.

**Fix.** A row counts only if its record was accepted at the row's index.

**Test.** `TestABuildWithTheKeyOfAForgottenOneIsListedOnce`.

**Cost.** None.
