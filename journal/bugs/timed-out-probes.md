# A step's own time limit passed while it waited for Quarry

**How it showed.** A configure step ran `timeout 3 python3 -c pass`, and wrote down whether that worked. With its guarded builder paused or starved, its volume's disk frozen, or a slow link to the cache, `no` was recorded. A pause of under 4 s also failed a sound test as `step_failed`.

**Found by.** A tester of the sandbox. A tester of the core found the failure.

**Cause.** The builder's process serves a step's files, but only pauses of the supervisor and of the step were counted. Each read's wait for the cache was bounded, and their sum was not. The leader doubted only a failure, and only after 4 s of silence.

**Fix.** [All waits go into one tally](../held-up-runs.md), and a second of them voids a success or a failure. A run that is still fetching its files is no longer voided by another's read.

**Tests.** `TestARunThatWaitedForAPausedBuilderIsVoidAndNoOther`, `TestWaitsForTheCacheCountTogether`, `TestAWaitForAVolumeIsToldOf`, `TestAWaitForTheTracerIsToldOf`, `TestAWaitForASlowLogIsToldOf`, `TestEachPulseIsLateWhileAReadOfTheDiskHangs` and `TestAStepThatIsHeldUpInEachRunIsHandedBack`.

**Cost.** A starved builder now runs some steps twice, also those with no time limit. One that holds every run up gives `builder_lost`, where it gave a slow result.

**Wrong guess.** That the server could time its own queue. The request of a probe that timed out never reaches it.
