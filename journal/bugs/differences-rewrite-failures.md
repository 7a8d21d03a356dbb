# Each difference wrote a build's failures again

**How it showed.** Each difference that a `--check` found wrote up to 16 MiB to the ledger.

**Found by.** Reading the change that gave told failures rows of their own.

**Cause.** They stayed part of the record in memory, and every other change of the record stored all of it.

**Fix.** One function stores an unfinished build, and leaves them out.

**Cost.** None.

**Test.** `TestADifferenceWritesNoToldFailureAgain`.
