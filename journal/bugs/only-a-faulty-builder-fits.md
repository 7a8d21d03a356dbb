# A step that fitted only a faulty builder was tried for ever

**How it showed.** A wide step fitted one builder, which lacked room or a way to the cache. Beside a small and sound builder, the build never ended.

**Found by.** A tester of the core.

**Cause.** A fault on a suspect builder did not count while any other was sound, even one that could not run the step.

**Fix.** It counts unless a sound builder holds the step.

**Cost.** None.

**Test.** `TestAStepThatFitsOnlyAFaultyBuilderEnds`.
