# One slow blob held up all small reads of a gateway

**How it showed.** Three clients read one rotten object. For a minute, no user's small read or action was served.

**Found by.** A tester of the connectors.

**Cause.** A gateway joins calls into rounds, in three lanes. A round kept its lane until its slowest blob was decided, and its error failed all its callers.

**Fix.** After a second, a round gives up its lane and goes on. Its callers also try alone, 32 at a time, and take the first success.

**Rejected.** Ending the late round, and sending every caller off alone. If the whole cluster is slow, that turns a few rounds into thousands.

**Tests.** `TestASlowItemHoldsUpAndFailsOnlyItsOwnCaller` and `TestASlowClusterIsNotAskedOnceForEachCaller`.

**Cost.** A goroutine for each round. While the cluster is slow, each kind of call has three more rounds begin each second, and up to 32 callers beside them. If all of those 32 are slow themselves, the other callers of late rounds wait as before.
