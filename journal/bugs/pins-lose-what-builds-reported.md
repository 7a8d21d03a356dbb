# A pinned build lost some of what it had reported

**How it showed.** A pinned `--check` that had failed lost the step that differed. A lower `memory_bytes` dropped a pinned build's steps. A pinned `quarry ninja` went back to `accepted`, or kept only its first round. `pins` said nothing.

**Found by.** Testers of the cache and of the core.

**Cause.** Each renewal evaluated the build again, stamped what it found, and moved on even if that was only a part. It left out the entries of failed reruns, and held one build's record.

**Fix.** The first renewal [stores a list](../pin-lists.md), and later ones stamp that. A leader that lacks the memory to make it does not move the pin on. The ledger forgets no part of a pinned command.

**Test.** `TestPinnedBuildsOfEveryKindKeepTheirAnswers` and `TestPinsOfTheLastReleaseComeThroughWhole`.

**Cost.** The list's room. Under protocol 8 a pin still keeps only one round of `quarry ninja`.
