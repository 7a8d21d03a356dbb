# Open: a held `sysinfo` can be interrupted

**How it shows.** Under a `step_memory_bytes` below half of the machine's memory, a signal whose handler does not restart calls can make `sysinfo` fail with `EINTR`. The C library then reports a wrong size of memory.

**Found by.** Measuring [the way in which steps are told their limit](../telling-the-memory-limit.md): 20 of 20,000 calls under a timer of 1 ms.

**Cause.** The kernel lets a signal end the wait for a seccomp listener until that has taken the call, and has no flag against it.

**Test.** `TestASignalDoesNotFailTheQuestionForMemory`.
