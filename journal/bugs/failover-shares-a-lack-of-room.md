# After a failover, a user within her share failed for another user's flood

**Found by.** A tester of the record.

**How it showed.** Two users' builds shared a run, whose outputs counted to the one who had flooded the cache. The leader died as it ended. The other user's build, which took longer to ask again, failed with `cache_unavailable`.

**Cause.** Other users were spared only if they were waiting already. Otherwise the refusal counted as the step's own failure, and was kept for all inherited builds.

**Fix.** A lack of room for one user fails only that user's builds, counts as no attempt, and is kept for nobody. If the step has failed by itself and only its reports lack room, that failure is kept for the same user's builds alone.

**Test.** `TestAFailoverGivesNobodyAnotherUsersLackOfRoom`.

**Wrong guess.** Fetches seemed to share such a refusal even with no failover. But a builder does not report it as a failure of the URLs.

**Cost.** A step that is refused for its user's share gets no further attempts. After a failover it may run once more for that user.
