# A leader held all observations of failures, and all past events for a late client

**Found by** a review of the caches in memory.

**How it showed.** It was not seen on a cluster. A build with `--keep-going` could hold 1,000 observations of 1 MiB, on the leader and on its evaluator. A client that came late had an event made for every ended step at once. The followers' index counted for nothing.

**Cause.** The bound on observations applied only to the build's result, and a follower's look had none.

**Fix.** The leader drops observations past 16 MiB as it takes the answers. Events are made 1,024 at a time. The index keeps hashes in place of identities, and each want is charged 24 bytes for it.
`TestABuildHoldsFewObservationsOfItsFailures`, `TestALateFollowerGetsThePastInParts` and `TestTheFollowersIndexTakesAboutWhatAWantIsCharged` show it.

**Cost.** Wants fill a scheduler's memory sooner, also those of builds that nobody follows.
