# `revoke` said that it was done, and a credential still worked

**How it showed.** A name had been revoked once, and had a new credential. Every disk was lost, and an operator overruled. `revoke` of that name then succeeded, and voided nothing.

**Found by.** A tester of the operator's tools.

**Cause.** A generation was a count, so the new ledger began it again, and arrived at the one that the credential already had.

**Fix.** A generation now holds the second of the revocation above the count, and still only rises. No clock judges a credential, so a wrong one [cannot make it irrevocable](../credentials.md#revoking-names-by-generation).
After such a loss the fix needs the leader's clock to be past that of the earlier revocation. Nothing else is left that could order the two.

**Rejected.** Taking the count from `authority.json`. That knows only the revocations that were made beside it.

**Tests.** `TestARevocationHoldsAfterEveryRecordOfEarlierOnesIsLost` and `TestAGenerationRisesWhateverTheClockSays`.

**Cost.** Generations have 64 bits in messages and files. The earlier ones read as they are.
