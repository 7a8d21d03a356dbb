# Runs were void, or repeated, with no fault

**Found by.** A tester of the builders' fixes.

**How it showed.** A workspace step with 600 busy processes on four cores was void in each run, and failed with `builder_lost`, where 0.8 passed. And `sleep 12; echo >out` ran twice on a new builder that was starved.

**Causes, and their fixes.**

| cause | fix |
| --- | --- |
| Every gap of the supervisor was charged to a traced step, even one that asked for nothing. | A gap is cleared if no call was made or pending in it, and the number of the next call shows that none was withdrawn (`sandbox/tracerwaits.go`). |
| The supervisor's own look at 600 processes took so long that it was a gap. | The tracer has rounds of its own, and time in which it took up call after call is left out. |
| `sleep` truly waited for the builder, for a page of the C library that it first ran as it exited. | A new cell has the kernel fetch the whole of the shell, the loader and the C library (`sandbox/preload.go`). |

**Tests.** `TestATracedStepThatAsksForNothingIsNotHeldUp` and `TestAStepThatOnlySleepsEndsWithoutItsBuilder`. `TestAWaitForTheTracerCountsThoughItsProcessIsKilledMeanwhile` guards the other way.

**Cost.** A builder reads about 2 MiB more of each root, once.

**What failed.** Counting a gap only if a call is pending at its end misses the probe that is killed while it waits.

For a while the supervisor also raised the niceness of a step with many busy threads. A tester of the fix ran `make -j` and then one check under `timeout`, which starved beside a neighbour, and that result was recorded. Only root could undo the niceness, so it was taken out: `TestAStepHasItsPriorityAgainAfterItsSwarm`.
With the first two fixes alone, steps with 600 to 2,000 busy processes that make few calls ran once in each of 17 tries.

A shield at first took a stop from the kernel before it noted that, so a look in between cleared a real wait. `TestAWaitForTheTracerIsToldOf` failed once under load, either for that or because it did not wait for its own SIGSTOP to take effect. Both are mended: beside 24 busy loops it failed 34 of 288 times before, and never after.

**What stays, by choice.** A step that does wait a second for a starved builder or a busy cache [runs again](held-up-steps-run-twice.md).

## A step that starves its builder

With those fixes a step could still starve its tracer or its builder, and then truly wait for it. On three cores that took 500 busy threads that kept making calls, 2,000 that made none, or 100 busy sessions, since the kernel may share processors among sessions first. Every run was void, and the build failed with `builder_lost`.

**Fix.** The run stays void, and the next does not meet the same wait.

- Once the supervisor has missed a second of its rounds, it ends each step with over two busy threads for each processor. That step runs again on all processors but the first (`sandbox/apart.go`). Neither threads nor sessions get past that, and it takes no privilege.
- So do all steps that start within a minute of such a swarm. Otherwise the first run of each swarm would void the second of the others.
- The third run after any hold-ups is kept apart too.
- A run that waited for the tracer is followed by one that is not observed, and so depends on all its inputs.
- A gap that builder and supervisor share had counted for every step. It is now cleared if the numbers of the kernel's requests show that nobody asked for a file then (`sandbox/pulse.go`).
- On a loaded machine, a test's sleeping bystander was still void beside a step that did ask. So a gap is also cleared for a step whose threads all slept through it (`sandbox/idle.go`), as in `TestAStepThatSleepsThroughAGapIsNotHeldUpThoughAnotherAsksForAFile`. That takes a look before the gap, which follows only an earlier delay.

On three cores, a step with 3,000 threads, or with 300 sessions, now takes two runs. Eight such steps and eight small ones took 20 runs, guarded or not.

**Tests.** `TestAStepThatStarvesItsOwnTracerIsEndedAndTheNextKeptApart`, `TestTheLastRunAfterHoldUpsLeavesItsBuilderAProcessor`, `TestARunThatWaitedForTheTracerIsFollowedByOneWithout` and `TestAGapOfBuilderAndSupervisorCountsOnlyIfAFileWasAskedFor`.
The first replaces one which demanded that such a run is not held up at all. It is, so that test asked for a wrong result.

**Cost.** A part of a run, and one processor while swarms last. A step finds that from its start, as on a smaller builder. On two cores that is much: six steps with 200 sessions each and six small ones took 104 to 137 s, against 29 s under 0.8, or 57 s under 0.8 on one core.
A builder with one processor has none to spare. There, 3,000 threads that kept asking for new files were handed back once, and passed in their fourth run. Such a builder now [gives a repeat room in other ways](../room-for-a-repeat.md).

**Wrong guess.** That the tracer would stay on the free processor. It had asked the kernel to wake it on its step's, and so starved there. A step that is kept apart now does without that.

| another way | outcome |
| --- | --- |
| Lower the step | Built and taken out, as above. Those steps failed with it too. |
| Raise a guarded supervisor to niceness -20 | Built and dropped. Each run of those steps was still held up for 2 s or more. |
| Only leave the tracer out of the second run | Built first. That run was void too, since the builder was starved as well. |
| Take the processor from a step that is running | Not built. It would save the second run, but `nproc` would change under the step, and a wait that has begun would still void it. |
| Excuse the waits of a step that keeps the processors busy itself | Not built. It would also excuse a real fault at that time, and a wrong result is worse than a failure. |
| A cgroup with a `cpu.weight` for each step | Not built. It would serve only builders with `owns_cgroup`. |
