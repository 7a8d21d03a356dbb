# A workspace step with one attempt ran twice after a failover

**Found by.** A reviewer of the design, by reading, and then a tester of the core.

**How it showed.** A step failed after it had looked at 9,000 paths, and the leader died 0.6 s later. The step ran again.

**Cause.** The cell proposed the failure and then the step's count, and acknowledged the builder once the count was applied. But small facts pass one of over 128 KiB. So the next leader had neither the failure nor a builder with the report.

**Fix.** The cell counts each step's failures that are not yet applied, and waits for those too. That needs no order among facts. To queue the count behind all large facts would make every failure wait for any large result.

**Test.** `TestABuilderKeepsAFailureThatItsCountHasOvertaken`.

**Cost.** A next attempt waits for the large fact as well.
