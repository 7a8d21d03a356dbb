# A differing rerun beside a silent cache node was not flagged

**How it showed.** With one cache node dead and another restarted, a collected step gave other bytes. The build failed with `cache_unavailable`, blamed nodes that were up, and left no conflict. After a loss of power it ended 142 s after the majority was back.

**Cause.** Such a rerun is tentative, and is dropped if it differs, since the silent node may bring the bytes back. Nothing followed if it did not. The wait of 60 s began only after the 50 s of rejoining. And the leader took that wait for a stall, and moved the build, which repeated the rerun. That, not a stale receipt, was why the simulator's seed 30014206 failed.

**Fix.** When the wait is over, the step runs once more, and counts: a difference is flagged, and fails the build as `nondeterministic`. The time for which a node has been down since the scheduler started is part of the wait, but for 8 s. The wait is no stall. `TestARerunThatDiffersIsFlaggedOnceTheWaitForProofIsOver` and `TestAWaitForProofIncludesTheTimeThatANodeHasBeenDown` show it.

**Cost.** One more run of that step.

**Rejected.** Flagging the tentative result at once: a node that was only paused would leave a conflict behind a build that succeeded.
