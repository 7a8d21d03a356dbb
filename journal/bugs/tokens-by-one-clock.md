# Tokens went by the leader's clock alone

**How it showed.** Under a leader 30 days ahead, a token for 2 s outlived that, and a fresh one for a day was refused. A user who joined then could not renew. Under one that was behind, an expired token worked.

**Found by.** A tester of the operator's tools.

**Cause.** `Invite` dated by the leader's wall clock, and `Join` judged and dated by it.

**Fix.** A token carries a reading of the ledger's [stopwatch](quarantine-reaches-back.md), and lasts for its lifetime by that. This takes no time of day, and so holds for a lone scheduler too.

The stopwatch stands still while every scheduler's machine is off. A token from before such a break must also be within its date. Tokens and newcomers are dated, and those dates judged, by the middle one of the schedulers' clocks.
Of two, the later dates and the earlier judges, so neither refuses a token alone. A renewal may go back to a date that agrees with the holder's clock and with what the holder has proof of.

**Rejected.** A say for the admin's clock: a leader that is ahead would refuse every token. The newcomer's clock: a thief would lie. Voiding every token at a break: no scaling group would come back after a loss of power. The middle clock alone: it does nothing for one scheduler, or for two.

**Limit.** After a break, only clocks can tell how long it was. If the only scheduler's is then wrong, an earlier token is refused, or outlasts its time by the length of the break. A new one is right. Tokens from 0.8 have only their date.

**Cost.** A token is about 90 characters longer, and a join takes one more round among the schedulers.

**Tests.** `TestAFreshTokenGoesByItsDateOnlyIfTheStopwatchStoodStill`, `TestAMomentHasAnAgeUntilAnOverrule` and `TestARenewalGoesBackFromALeadersDateButNotFromAProvenOne`.
`TestATokenFromALeaderThatIsAheadExpiresOnTime` used to read the certificate's date, which no fix could change. It now asks the leader's judgement of the same token, and `TestTheLeaderTimesATokenWhateverItsDate` has a real leader measure its age.

Nothing tells a wrong clock after such a reboot from a long stop, so `TestAFreshTokenOutlastsARebootUnderAWrongClock` is marked as a limit.
