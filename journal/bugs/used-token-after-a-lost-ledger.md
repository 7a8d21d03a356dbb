# A used token works again after the ledger is lost

**How it showed.** All schedulers lost their disks, and the wait was overruled. A token that had been used, and had yet to expire, gave a second credential.

**Found by.** A tester of changes to a running cluster.

**Cause.** Only the ledger records a use.

**Open.** No fix was tried. A token could name the ledger's identity and epoch, so that an overrule voids it. Until then, revoke the names of unexpired tokens after an overrule.

**Test.** `TestAUsedTokenStaysUsedAfterAllLedgersAreLost`, which is marked.
