# One bad builder used up a step's tries

**How it showed.** A builder that kept dying, or killing its steps, failed builds while a sound one was busy. So did a builder that could not hear the leader, though it never started the step.

**The cause.** The bad builder always had a free slot, and every lost lease counted.

**The fix.** A try does not count while a large enough builder is up that has spoiled fewer of that step's. The step then waits for that one, for 5 s, and twice as long each further time, since the first may have recovered.
Builders say which lease they last received, and whether their process is new. A lease that never arrived is no loss. If none arrives for 60 s, the step fails with `no_builder`.
A builder that dies counts even if it had not said so, or a step that kills at once would go round for ever.

**Tests.** `TestOneBadBuilderFailsNoStepWhileASoundOneIsBusy`, `TestAStepThatEveryBuilderSpoilsFails`, `TestLeasesThatNeverArriveAreNoLosses`, and the simulator's `TestBuildersThatCannotHearTheLeaderAreNotLost`.

**Cost.** A step that kills builders, or is itself killed, fails later if some builder is busy, and may kill one builder more than five times meanwhile.

**A wrong guess.** That a step which was handed back need not wait for the other builder. It then went to the same one for ever, uncounted, and the second test caught that.
