# A failover forgets the stops of a step that is in line

**How it shows.** A `batch` step is stopped to make room more than twice. On two slots, five `normal` builds in turn each stopped one of two steps, with the leader killed after each stop. No result is wrong.

**Cause.** The count of stops travels [in the lease](../priorities.md), and a new leader learns it from the builder. A step that is in line has no lease. Each failover can so cost it two more stops.

**Why it is open.** The count would have to be a fact in the ledger, or stay with a builder that no longer has the step. Neither was built.

**Test.** `TestAStepThatIsInLineAtAFailoverIsStoppedAtMostTwice`.
