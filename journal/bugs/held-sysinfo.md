# A held `sysinfo` could be interrupted

**Closed** on guarded builders, and open on unguarded ones.

**How it showed.** Under a `step_memory_bytes` below half of the machine's memory, a signal whose handler does not restart calls made `sysinfo` fail with `EINTR`. The C library then reports a wrong size of memory.

**Found by.** Measuring [the way in which steps are told their limit](../telling-the-memory-limit.md): 20 of 20,000 calls under a timer of 1 ms.

**Cause.** The kernel lets a signal end the wait for a seccomp listener until that has taken the call, and has no flag against it.

**Fix.** A BPF program at the tracepoint `signal_deliver` notes just that case, and the step runs again. After two such runs the call is not held, and tells the machine's memory.

**Tests.** `TestNoRunCountsWhoseQuestionForMemoryWasInterrupted`, and `TestASignalDoesNotFailTheQuestionForMemory`, which is marked for unguarded builders.

**Cost.** Up to two more runs of such a step. Each signal on the machine runs a few more instructions.

## Why it stays open unguarded

Seccomp can change an answer in two ways. A listener's wait can be interrupted, and a tracer [gave wrong results](traced-steps.md). An interrupted call leaves a gap in the numbers of the notifications, but only a later call shows that, and most programs ask once.
