# A kill for lack of memory within `memory_bytes` leaves no record

This is open.

**How it shows.** A machine has less memory free than `memory_bytes` and a tenth. A build that fills it gets one scheduler after another killed by the kernel, and is never ended.

**Cause.** That kill looks like an operator's, which must not count. Only a heap far past its limit tells them apart. The default limit is three quarters of the machine, so it takes a setting that is too high, or a shared machine.

**Not built.** The kernel counts its kills in `/proc/vmstat`, but does not say whose they were, and a builder's steps on the same machine add to them. A cgroup for the scheduler alone would say.

**Test.** `TestADeathAtTheMemoryLimitIsRecorded`, in which no kernel kills.
