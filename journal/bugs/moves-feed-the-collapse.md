# Slowness was answered by moves that fed an overload

**Found by.** A tester of limits, on separate machines, and a reviewer of the design.

**How it showed.** Five schedulers were offered twice what they carry. The leader moved builds 14 times, up to 1,241 at once, and 4,895 of 5,704 evaluations were repeats. Twice it replaced all eight cells at one instant, as "not all can reach it".

**Causes.** These come from the leader's log and the code.

| cause | fix |
| --- | --- |
| An evaluator that lagged lost all its builds, whether or not another had room. One gap in its pulses cut its patience short. | Only death takes over 16 at once. [The design](../moving-builds.md) has the rest. |
| A host names the schedulers whose pulses it misses, but the leader checked that against their reports. An evaluator whose ledger stalls sends reports and no pulses, so every host seemed cut from it. | The leader goes by pulses too. |
| A full evaluator has soon "started" a build, which only waits there. So it went on taking builds from the line while one with room was at work. | It takes none while another has room. |
| A replaced cell could go to a full evaluator, and was then replaced for that one's slowness. | A full one gets no cell. |
| Cells that all lag were spared only while 2,000 facts were recorded in a second, which a collapse ends. | Over 64 unfinished builds count too. |

**Tests.** `TestASlowEvaluatorKeepsItsBuildsWhileNoOtherHasRoom`, `TestALivingEvaluatorsBuildsLeaveOnlyAsFarAsAnotherHasRoom`, `TestTheBuildsOfADeadEvaluatorGoToOneWithRoom`, `TestCellsAreReplacedForAnEvaluatorThatTheyMissOnlyIfTheLeaderHasItsPulses`, `TestAnEvaluatorThatIsFullGetsNoCell` and `TestCellsThatGetOnStayUnderManyBuildsThoughLittleIsRecorded`.
`TestAllBuildsLeaveAnEvaluatorThatIsDeadOrGetsNowhereThoughNoOtherHasRoom` holds a failover to the time that it took before.

**Cost.** If an evaluator with many builds is half broken, and no other has room, its builds can stand still for 20 s. The overload itself [remains](../overload.md).
