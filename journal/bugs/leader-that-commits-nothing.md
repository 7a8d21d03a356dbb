# A leader that could commit nothing kept the lead

**Found by.** The recorded check of the promises, and then its tester with a script.

**How it showed.** The leader's links lost large packets, first to one follower and then to the other. It logged that it gave way every 1.3 s, and no build ended for as long as the fault lasted.

**Causes.** Its heartbeats arrived, so no follower called an election. A hand-over needs the entries that were being lost. It [resigned](large-packets.md) only for a majority of better placed peers, and a follower that had fallen behind was not one.

Reading showed a second way. The winner of an election counts as leading only once its first entry is committed. Until then it neither gave way nor resigned, and logged nothing, though its heartbeats kept the others quiet.
That fits one recorded run whose leader never logged that it gave way. The same seed, run again, hung in the first way.

**Fix.** One rule in the replica, which asks nothing about the others. Raft's leader resigns once it has had entries to commit, has heard a majority, and has had its connections for entries stuck, for 3 s in all since its last commit. Behind a narrow link that is 12 s.

**Rejected.**

- *A time limit on commits.* One entry takes a minute at 32 kbit/s, and a follower that fetches a checkpoint takes longer. Each resignation would begin that again.
- *Resigning only if enough others are heard to elect one.* A follower that is cut from the leader alone is not heard, and still votes.

**Tests.** `TestALeaderThatCanCommitNothingResigns`, `TestAWinnerWhoseFirstEntryIsLostResigns`, `TestALeaderThatIsSlowOrIdleOrGetsOnDoesNotResign` and `TestLeaderWhoseLargePacketsAreLostResignsBesideAFollowerThatIsBehind`.

**Cost.** If no other can do better, the leader resigns in vain, and stands again only 4.6 s later. So a build can wait that much longer once the links have recovered.
