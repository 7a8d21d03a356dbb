# A bad checkpoint wiped a sound follower

**How it showed.** A leader was killed while it opened its store, and started again. Its next checkpoint did not open. The follower had already swapped it in, set it aside as damaged, and so had no vote. The third scheduler was dead, so nobody led.

**Causes.** Pebble copies as much of its manifest as it has written since it was opened. With no log to replay it has written none, so the copy is empty. And the follower gave up its store before it had looked at the new one.

**Fix.** The leader flushes first if it has not since it opened. It verifies each table before it sends it, so its rot does not spread.
The follower opens the checkpoint beside its store, and loads its state and log. If that fails it tells the leader, which takes another.
Reading for this showed that a crash between the swap's two renames left no store at all. The next start now finishes the swap.

**Tests.** `TestCheckpointOfADatabaseThatHadNothingToReplayIsWhole`, `TestBadCheckpointCostsAFollowerNothing`, `TestRotInALeadersTableDoesNotSpread` and `TestLossOfPowerWhileACheckpointIsSwappedInLeavesAStore`.
The three that use a follower were first written so that the log was never trimmed and no checkpoint was sent. A count of the swaps showed that.

**Cost.** The leader reads each table twice, at most 16 MiB at a time in the ledger's loop. The follower opens the checkpoint twice. Neither is measured.
