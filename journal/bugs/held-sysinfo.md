# A held `sysinfo` could be interrupted

**How it showed.** Under a `step_memory_bytes` below half of the machine's memory, a signal whose handler does not restart calls made `sysinfo` fail with `EINTR`. The C library then reports a wrong size of memory.

**Found by.** Measuring [the way in which steps are told their limit](../telling-the-memory-limit.md): 20 of 20,000 calls under a timer of 1 ms.

**Cause.** The kernel lets a signal end the wait for a seccomp listener until that has taken the call, and has no flag against it.

**Fix.** A BPF program at the tracepoint `signal_deliver` notes just that case, and the step runs again. After two such runs the call is not held, and tells the machine's memory.

An unguarded builder has no BPF. But the kernel numbers a filter's calls, so an interrupted one leaves a gap. A thread of the cell's init installs the filter, and makes a held call before the step and one after it (`sandbox/sentinel.go`). In an observed step, the shield repeats the call instead. As for all held calls there, that leaves out the handlers of requests to end, such as SIGTERM.

**Tests.** `TestNoRunCountsWhoseQuestionForMemoryWasInterrupted`, `TestASignalDoesNotFailTheQuestionForMemory`, `TestAFailedQuestionForMemoryIsToldOfThoughItIsTheLast` and `TestASignalDoesNotFailAnObservedStepsQuestionForMemory`.

**Cost.** Up to five more runs of such a step. Guarded, each signal on the machine runs a few more instructions. Unguarded, each step under a low limit takes a thread and two held calls. Sixteen steps with Go, GCC and SQLite ran once each.

**A bug of that fix.** A tester found that a gap also comes of a call that the kernel repeats, or whose process the step kills. Such a step was soon told the machine's memory, and its JVM failed with `limit_exceeded`. So a gap now only makes a success suspect, and it stands if the [inquest](killed-children.md) agrees. And a step that passes a limit which it was not told runs once more, told and under the tracer: `TestAStepWhoseQuestionsForMemoryMeetSignalsStillLearnsItsLimit`.

**Still open.** Nothing tells an unguarded builder a repeated call from a failed one, so such a step runs twice. `TestAnUnguardedStepWhoseQuestionsForMemoryAreRepeatedRunsOnce` is marked.

**Wrong guess.** That the gap was of no use, since only a later call shows it, and most programs ask once. The later call need not be the step's.
