# Three tests of stalls failed on a busy machine

**Found by.** Runs of the suite under heavy load.

**Cause.** The tests were wrong.

- `TestAPausedBuildersTimeIsNotTheSteps` and `TestAStalledCachesTimeIsNotTheSteps` needed all that lay outside the stall to fit in the step's timeout: printing 50 MB, or the test's own damaging of the builder's packs. That is from reading them. Beside 16 busy loops on three cores the second did not fail.
- `TestARunThatWaitedForAPausedBuilderIsVoidAndNoOther` allowed its bystander no second run. Beside 20 busy loops, that was void for 1.5 s with a [starved builder](held-up-steps-run-twice.md), where the pause had cost the probe 8.6 s. The test could also pause the builder while a gate's `sleep` was still being loaded from it, and the probe's second run had to beat 5 s.

**Fix.** The first two fail on a timeout unless the time outside the stall was itself that long, and then go again with twice the timeout.
The third waits until both steps sleep, and gives later runs a long limit. The bystander may be void only for as long as it lived outside the pause.
