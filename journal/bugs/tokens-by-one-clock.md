# Tokens go by the leader's clock alone

**How it showed.** Under a leader 30 days ahead, a token for 2 s outlived that, and a fresh one for a day was refused. A user who joined then could not renew. Under one that was behind, an expired token worked.

**Found by.** A tester of the operator's tools.

**Cause.** `Invite` dates by the leader's wall clock, and `Join` judges and dates by it.

**Fix of the renewal.** It may go back to a date that agrees with the holder's clock and with what the holder has proof of.

**Still open.** No fix has been built for tokens. The admin's clock could have a say in the date, but a leader that is ahead would then refuse every token. The newcomer's clock cannot count, since a thief would lie, and the proven clock may lag by far more than a token lasts. The fix to try is to date and judge by the middle one of the schedulers' clocks. Revoking the name voids such a token.

**Tests.** `TestATokenFromALeaderThatIsAheadExpiresOnTime` is expected to fail. It shows the first symptom. `TestARenewalGoesBackFromALeadersDateButNotFromAProvenOne` passes.
