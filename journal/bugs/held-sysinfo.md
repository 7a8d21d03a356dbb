# Open: a held `sysinfo` can be interrupted

**How it shows.** Under a `step_memory_bytes` below half of the machine's memory, a signal whose handler does not restart calls can make `sysinfo` fail with `EINTR`. The C library then reports a wrong size of memory.

**Found by.** Measuring [the way in which steps are told their limit](../telling-the-memory-limit.md): 20 of 20,000 calls under a timer of 1 ms.

**Cause.** The kernel lets a signal end the wait for a seccomp listener until that has taken the call, and has no flag against it.

**Why it records no wrong result.** The limit is no part of a step's identity, so builders that share a result already tell different sizes. An author [vouches](../what-authors-vouch-for.md) that no output depends on the size, and then a false one is as harmless as a true one. What is left is a step that sizes itself wrongly, and fails.

**Why it has no fix.** Seccomp can change an answer in two ways. A listener's wait can be interrupted, and a tracer [gave wrong results](traced-steps.md). [The other ways to tell a JVM](../telling-the-memory-limit.md) do not reach every builder.
The builder could learn of an interrupted call, since it leaves a gap in the numbers of the notifications. But it could then only run the step again untold, and a JVM would fail.

**Test.** `TestASignalDoesNotFailTheQuestionForMemory`.
