# A revoked builder's step went on

**How it showed.** After `quarry cluster revoke` of a builder, its steps ran to their end, though nobody would take their results.

**Found by.** A lead from an earlier review, which a developer of builders reproduced.

**Cause.** Only the leader ends a lease, and it no longer speaks to that builder. A builder that is merely cut off must keep its steps.

**Fix.** A builder that the schedulers refuse hands its steps back, within a second of learning that.

**Test.** `TestARevokedBuildersStepIsStopped` fails without the fix.
