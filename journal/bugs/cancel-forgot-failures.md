# Cancelling a build that kept going erased its failures

**How it showed.** After `quarry cancel` of a `--keep-going` build, `steps` left out a step that had failed, and `logs` said that it had not ended.

**Found by.** A tester of related cases.

**Cause.** The leader ended the build with the cancellation as its only failure.

**Fix.** When the leader ends such a build, it adds the failed runs that it knows as later failures. They have no chain, and no step's name if the build has given up its timings. `steps` and `logs` find them by identity.

A failure that no run had, such as a bad reference, is known only to the evaluator and is not added. Nor is one from before a change of leader, until that step has failed again.

**Test.** `TestCancelKeepsTheFailuresSoFar`.

**Cost.** One pass over the timings of a cancelled build that has failures, on the leader's loop. It is not measured.
