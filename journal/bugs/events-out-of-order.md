# After a failover, a step could end after the one that needed it

**Found by.** `TestEventsComeAtOnceAndOnceThroughAFailover`, now and then under load.

**How it showed.** The events had another order.

**Cause.** The new leader can record a builder's result before the build has stated its wants again. The build then meets a hit, so no leader tells of that step's end. The client added it last, after the events of later steps.

**Fix.** Once a watch has begun anew, the client looks in the trace for the steps that it still has as running, before it writes the start of another. What it adds at the end is in the order of the ledger, and no longer by name.

**Cost and limits.** A call for each such step, for 15 s after the new leader's first event.

**Tests.** `TestAStepThatEndedBetweenLeadersEndsBeforeTheNextStarts` forces that order.
