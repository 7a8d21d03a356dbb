# A deposed leader denied a step that `steps` had listed

Found by the recorded check, once in 27 runs.

**How it showed.** Just after a change of leader, `logs` said that a succeeded build had no such step. `builds` and `why` called such a build unfinished.

**Cause.** A leader that was paused or cut off learns late of its successor. `steps`, `wait` and `trace` first had a majority confirm it, and the questions of insight did not.

**Wrong guess.** That a view of the build had come out short without an error, since the run also had rotting disks.

**Fix.** All questions about builds pass `scheduler.answer`, which first confirms that this node still leads. `wait` for a `quarry ninja` had the same gap.

**Cost.** One round trip to a follower for each.

**Test.** `TestALeaderThatWakesBehindACutTellsNothingOldOfABuild`.
