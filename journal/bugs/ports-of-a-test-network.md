# A test's node found its port taken

**How it showed.** `TestLeaderGivesWayToOneThatCanDoTheJob` failed once under load, since a cache node could not bind its address.

**Found by.** A run of the whole suite.

**Cause.** The tests of links stop `quarry up` and start its nodes themselves. That ends `up`'s [claims on the ports](../local-cluster.md), so another test's cluster could draw one before the node had bound it.

**Fix.** The harness takes the claims over as soon as `up` has ended. `TestANodeDestroysNoFileOfTheOperators` does the same now. It too had failed once, with its output lost, so that this was its cause is a guess. The fault is too rare for a test of its own.

**Cost.** None.
