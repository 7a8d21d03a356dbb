# Partly open: memory that no process maps escaped the limit

**Closed** where the builder has [a cgroup for each step](../cgroups-for-steps.md), as under the shipped unit. It stays open elsewhere. The rest of this report tells how things stood before.

**How it showed.** A step kept 120 MiB in a memfd file, or in System V segments that it had detached, and ran on under a `step_memory_bytes` of 100 MiB.

**Found by.** A tester.

**Cause.** The watchdog added up the processes' resident pages and the files in `/tmp`. Neither shows such memory.

**Fix.** It also counts the blocks of each memfd file that a process holds open, and the pages of all segments in the step's IPC namespace (`sandbox/unmapped.go`). A supervisor's thread enters that namespace to ask.

**Tests.** `TestMemoryThatNoProcessMapsCounts` fails without the fix. `TestSharedMemoryCountsOnceAndOnlyWhereItIsUsed` checks that mapped, shared and sparse ones do not count too much.

**Cost.** Each look at a step's memory reads the link of every descriptor that it has. That is unmeasured, and looks are spaced by what they cost.

## Still open

A guarded builder now opens the file behind each such mapping, and counts it. The rest holds for an unguarded one, and the message on a socket for both.

Shared memory that only a mapping keeps alive counts only as far as a process has touched it through that. A memfd file in a message on a socket does not count at all. `TestAMemfdFileThatIsOnlyMappedCounts` shows the first.
Mapped shared memory may be the same pages as those files, so only the larger of the two sums counts.

No result is wrong for this, but such a step can crowd its neighbours. The kernel opens the file behind a mapping, in `/proc/PID/map_files`, only for a holder of `CAP_CHECKPOINT_RESTORE` on the machine, and a mapping's length says nothing of the file's use.
A cgroup for each step would count all of it, but a builder may have none to give. That was not built.

**An attempt.** `memfd_create` was refused, so that programs would use `/dev/shm`, which is counted. A step still kept 150 MiB under a limit of 100, in anonymous shared mappings that it had dropped with `MADV_DONTNEED`. So that would refuse ordinary work and close nothing.
