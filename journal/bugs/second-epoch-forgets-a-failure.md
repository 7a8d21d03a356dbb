# A failed test with one attempt ran again after two new epochs, and its build succeeded

**Found by.** A tester of the record, who staged what one run under faults had shown.

**How it showed.** A test failed as the leader died. The next leader had the builder's report before the build had asked for the step again. A division or another failover followed, the test ran a second time and passed, and the build succeeded.

**Cause.** A failure for a build that has yet to ask is only in the cell's memory, and in the report that the builder keeps. The cell acknowledged that report 10 s into its epoch at the latest, and never waited for the ledger to have the late build's failure.

**Fix.** The builder keeps such a report until every inherited build has stated all its wants, and the ledger has applied each failure that was proposed for the step. Other builds' next attempts still wait for 10 s at most, so one build that is slow to ask holds up nobody.

To go by the ledger's count of failed runs would need no builder. But the count does not say which builds waited for those runs, so it would fail builds that came later.

**Tests.** `TestABuilderKeepsAFailureUntilTheLedgerHasItForTheLastInheritedBuild`, and `TestAKeptFailureHoldsUpNoNextAttemptAndCountsOnce` for what must not change.

**Cost.** A builder with such a report takes longer to drain or to move. If it dies too, before the second epoch, the step may still run again, as a crashed one may. A build that came between the two epochs may get the kept failure in place of a run of its own.

**Marked.** `TestABuildThatCameAfterAKeptFailureGetsARunOfItsOwn` shows the last of those.
