# Rot on the leader made `wait` exit with 1

**How it showed.** `wait` was the first to read a rotten table on the leader, and exited with 1 for a build that had succeeded.

**Cause.** The store's error went to the client as it was, and the client repeats a call only after `UNAVAILABLE`.

**Fix.** Every call on the leader runs inside `State.Reliably`. If the store failed, was closed or was replaced meanwhile, the answer is `UNAVAILABLE`, whatever the call made of it. That also covers a call that took the damage for "no such build" or "no entry".

**Tests.** `TestWaitThatMeetsRotOnTheLeaderFailsOver` and `TestNoAnswerComesOfAStoreThatFailedMeanwhile`.

**Cost.** Three atomic reads a call.
