# After a failover, a check no longer said which output differed

**How it showed.** A rerun differed, and the lead changed before the check ended. Its failure then said only "a rerun gave another result". The conflict itself was listed.

**Found by.** The recorded check of the promises, whose judge looks for the digests in that message.

**Cause.** The [difference in the build's record](check-differences.md) held only a hash of the rejected outputs.

**Fix.** It holds the message too, which is now written in one place. Only a build's first 100 differences do, since the record is written again for each.

**Test.** `TestACheckThatJoinsARerunKeepsItsDifferenceAcrossAFailover` demands the digests.

**Cost.** About 200 bytes for each of those differences.
