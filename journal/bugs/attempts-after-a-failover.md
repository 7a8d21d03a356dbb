# A failover between two attempts starts their count again

**Open.** Found by an auditor of the journal.

**How it shows.** A step with two attempts fails once, and the leader dies while the second is in line. The step can then run three times, and pass at the third. `TestAFailoverBetweenTwoAttemptsAddsNone` shows it.

**Cause.** Only a lease carries the count to the next leader.

**To try.** Record the count in the ledger, as that of a batch step's stops is. No fix was tried.
