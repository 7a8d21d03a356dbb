# A step that stalled its builder and then failed ran for ever

**How it showed.** In a review, and then in a test. A step's failure is not believed if its builder was silent for 4 s meanwhile, since the stall may be its cause. But a step can cause the stall, as by making the machine swap. Its build then never ended.

**The cause.** Such a run counted as nothing. If the builder had been given up, its return even took the loss back.

**The fix.** A failure that is not believed counts as a lost builder. After two, the step gets a builder to itself, and after five it fails with `builder_lost`.

**Test.** `TestAStepThatStallsItsBuilderAndFailsEachTimeEnds`. It was not shown with real processes.

**Cost.** Such a step's own message is not shown. To believe the fifth failure would give `step_failed` to a sound step on a starved machine.
