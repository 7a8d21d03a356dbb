# A check that joined a rerun late lost its difference

**How it showed.** A second check joined the first one's rerun, and the leader died. The rerun differed, and `conflicts` listed that. The second check then ran the step once more, and succeeded.

**Cause.** The ledger [notes a difference](check-differences.md) in the builds that the result names. A new leader knows only those that the lease named.
A build that joined while the result was on its way into the ledger was not named either, and forgot the failure at the next failover.

**Fix.** The leader tells the builder who has joined, and again on a new stream. It proposes a differing result anew if a build has joined meanwhile, before any build hears of it.

**What would not do.** Holding the result until every build has asked again: a check repeats the steps before this one first, so it may ask at any time.

**Tests.** `TestACheckThatJoinsARerunKeepsItsDifferenceAcrossAFailover`, `TestABuilderHearsWhoJoinsItsRerun`, `TestNoBuildHearsOfADifferenceThatTheLedgerLacksForIt` and `TestALeaseIsRestatedAndReportedWithAllThatALeaderNeeds`.

**Cost.** A new field in the protocol, and a small message for each build that joins a running rerun. Not measured.
If the leader dies before that message arrives, the check has not joined, and goes by a rerun of its own.
