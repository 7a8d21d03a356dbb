# A shared step kept the attempts and the reservation of builds that came first

**Found by.** A reviewer of the design, and a tester of the scheduling core.

**How it showed.** A cancelled build's `attempts` let another's flaky test pass. An urgent build waited behind batch steps for a wide step that a batch build had reserved.

**Cause.** The task kept the most attempts that any build had allowed, and a reservation the share that made it.

**Fix.** Each waiting build has its own attempts, and gets the failure once they are used up, while the step runs again for the others. A reservation is made anew when the step's priority changes.
`TestACancelledBuildsAttemptsServeNoOther` and `TestAnUrgentBuildMakesRoomForAWideStepThatABatchBuildReserved` show it. `TestASharedStepHasTheMostAttemptsOfItsBuilds` had demanded the pass for the stricter build, and now demands its failure.

**What failed.** At first a build that joined late was charged with the failures before it. A tester of this fix found that: `TestALateJoinerIsNotChargedWithEarlierFailures`. The step still runs no more often than some waiting build allows, so a late build shares the last run's failure.

**Cost.** Sixteen bytes for each build that waits for a step.
