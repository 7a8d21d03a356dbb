# Schedulers without a vote were counted as if they had one

**How it showed.** In tests of the leader alone, not with real processes.

- A non-voter's [giving up on the cache](one-scheduler-gives-up.md) counted towards the majority of voters. Beside one voter, it alone failed a build with `cache_unavailable`.
- With one voter and a stopped non-voter, [a build that crashed the voter](poison-builds.md) was never ended.

**Found by.** A review of those two fixes, by reading.

**Cause.** The first counted every try, but only voters for the majority. The second waited for the death of another scheduler whenever one was listed.

**The fix.** A non-voter's try counts only from its second at one place. It gets a second only if no other is left to try, and the build must then still end. The deaths of the only voter are enough for a verdict.

**Tests.** `TestANonVotersGivingUpCountsOnlyOnceNoOtherIsLeftToTry` and `TestTheDeathsOfTheOnlyVoterEndABuildButNotThoseOfANonVoter`.

**Cost.** By reasoning, not measured: an outage that probes do not show takes up to 60 s longer for each non-voter to fail a build. An only voter that keeps crashing for another reason, while one build alone is at work, ends that build, as in a cluster of one.

**Left as it is.** While a non-voter is stopped, a restart of the voters leaves the cluster without a leader for 50 s, as it does while a voter is. It may hold entries that they forgot, so they look for it.
That costs only time, and the manual now says so. `TestAStoppedNonVoterDelaysARestartOfAllVotersByLessThanAMinute` holds it between 49 and 60 s.
