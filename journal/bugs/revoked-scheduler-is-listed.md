# A revoked name was listed as a scheduler

**How it showed.** `add-scheduler` made a member of a name that had been revoked.

**Found by.** A review of the revocations.

**Cause.** A scheduler is listed before it runs, so the leader sees no certificate, and then calls whoever has one of that name.

**Fix.** `add-scheduler` refuses a new member whose name was ever revoked.

**Cost.** Such a name needs a token.

**Tests.** `TestARevokedNameBecomesNoScheduler`.
