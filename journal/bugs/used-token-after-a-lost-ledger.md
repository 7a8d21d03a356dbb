# A used token worked again after the ledger was lost

**How it showed.** All schedulers lost their disks, and the wait was overruled. A token that had been used, and had yet to expire, gave a second credential.

**Found by.** A tester of changes to a running cluster.

**Cause.** Only the ledger records a use.

**Fix.** A token names its ledger, and the entry that was last applied. It is void in another ledger, in one that lacks that entry, and after any overrule, which may have kept the entry and lost the use. A group's token is never spent, so it stays good.

An overrule is told by the term alone: it now goes on to the next multiple of 1,024 epochs. So it takes no fact, which a crash could come before.

**Rejected.** Voiding tokens at each new epoch. A plain restart of two schedulers of three begins one or two. With 16 at first, a tester of the fix lost a token at the ninth such restart.

**Cost.** Unused tokens must be issued again after an overrule, and after one such restart in 500 or more. A token from 0.8 names no ledger, and goes as before until it expires.

**Tests.** `TestAUsedTokenStaysUsedAfterAllLedgersAreLost`, `TestManyFencesPassForNoOverrule` and `TestAMomentHasAnAgeUntilAnOverrule`.
