# A kill for lack of memory within `memory_bytes` left no record

**How it showed.** A machine has less memory free than `memory_bytes` and a tenth. A build that fills it gets one scheduler after another killed by the kernel, and was never ended.

**Found by.** A review of [the guard](poison-builds.md), by reading.

**Cause.** That kill looks like an operator's, which must not count. Only a heap far past its limit told them apart.

**The fix.** A scheduler that has grown by 64 MiB follows how much its machine and its cgroups have left. While it holds more than that, its black box has the kernel's count of kills for memory, from `/proc/vmstat`. If the count is higher at the next start, the death was its own.
The count alone would not do, since a builder's steps add to it. Nor would a cgroup's own count, since a service gets a new cgroup at each start.
An operator's kill is mistaken only if memory was short, and the kernel killed something else before the next start. A verdict takes [more than that](bystanders-of-crashes.md).

**Test.** `TestADeathWithinTheMemoryLimitCountsOnlyIfTheKernelKilledForWhatTheProcessHeld`. Files stand for the kernel in it, and no run had a real kernel kill a scheduler.
It replaces a test that expected a record without any sign from the kernel, which an operator's kill would have met too.

**Cost.** A few small files are read twice a second, and at each 8 MiB of growth. Not measured.
