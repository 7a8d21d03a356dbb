# Tokens went by the leader's clock alone

**How it showed.** Under a leader 30 days ahead, a token for 2 s outlived that, and a fresh one for a day was refused. A user who joined then could not renew. Under one that was behind, an expired token worked.

**Found by.** A tester of the operator's tools.

**Cause.** `Invite` dated by the leader's wall clock, and `Join` judged and dated by it.

**Fix.** A token carries a reading of the ledger's [stopwatch](quarantine-reaches-back.md), and lasts for its lifetime by that. This takes no time of day, and so holds for a lone scheduler too.

The stopwatch stands still while every scheduler's machine is off. A token from before such a break must also be within its date. Tokens and newcomers are dated, and those dates judged, by the middle one of the schedulers' clocks.
Of two, the later dates and the earlier judges, so neither refuses a token alone. A renewal may go back to a date that agrees with the holder's clock and with what the holder has proof of.

**Rejected.** A say for the admin's clock: a leader that is ahead would refuse every token. The newcomer's clock: a thief would lie. Voiding every token at a break: no scaling group would come back after a loss of power. The middle clock alone: it does nothing for one scheduler, or for two.

**A second fix.** After a break, a token used to go by its date. A clock that had stood still with the machine then let it outlast its time by the length of the stop, and that had been filed as a needless failure. A break now voids every token that works once, as an overrule does. Those last an hour by default, and an admin is at hand to issue another. Tokens from 0.8 have no reading, and are void too.

**Limit.** A group's token must outlast a loss of power, or no scaling group would come back. A short stop, and a long one that most clocks have missed, leave the same evidence on every scheduler. So that token can outlast its time by the length of the stop, and under clocks that are ahead it is refused early. It admits only builders, and the time for which the cluster runs still counts in full.

**Cost.** A token is about 90 characters longer, and a join takes one more round among the schedulers.

**Tests.** `TestAFreshTokenGoesByItsDateOnlyIfTheStopwatchStoodStill`, `TestAMomentHasAnAgeUntilAnOverrule` and `TestARenewalGoesBackFromALeadersDateButNotFromAProvenOne`.
`TestATokenFromALeaderThatIsAheadExpiresOnTime` used to read the certificate's date, which no fix could change. It now asks the leader's judgement of the same token, and `TestTheLeaderTimesATokenWhateverItsDate` has a real leader measure its age.

`TestOnlyAGroupsTokenOutlastsAStopOfAllSchedulersMachines` has the second fix, and `TestAGroupsTokenExpiresDuringAStopThatTheClocksMiss` is marked as a limit. It replaces a marked test that asked for an admin's token to outlast such a stop.
