# Of several `cluster fetch-from` at once, one waited a minute and blamed the leader

**How it showed.** Four commands gave different lists at once, with no fault. One exited with 69 after 61 s.

**Found by.** A tester of the record.

**Cause.** `term.apply` proposed a fact and waited until the state showed its value. Facts that are committed together are applied together, so the state may never show it. `cluster dashboard` had the same fault. The other callers waited for things that only grow, but each had its own test of the state.

**Fix.** `apply` numbers its proposal, and waits for the outcome with that number. All the tests of the state are deleted. The numbers count back from the end of epoch 0's range, since the leader's loop and the first cell count up from its start.

**Test.** `TestAnOrderEndsThoughALaterOneHasReplacedItsValue`.

**Cost.** Eight bytes more in each such fact. A repeated `revoke`, `quarantine` or `join` now waits for one commit, where it found its value there already.
