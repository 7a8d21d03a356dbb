# A lock on `/dev/null` reached other steps

**How it showed.** Two steps each ran `flock -n` on their log, which was `/dev/null`. One was refused, skipped its work, and was recorded.

**Found by.** A tester of the sandbox.

**Cause.** A lock belongs to an inode, and each step's devices were binds of the machine's.

**Fix.** A guarded builder gives each cell a `/dev` with nodes of its own.

**Test.** `TestAGuardedStepsLockOnADeviceIsItsOwn`.

**Cost.** Twenty more system calls whenever a cell takes another root.

## Still open

An unguarded builder shares them as before. A user namespace can make no device node, and the kernel opens none on a file system that was mounted in one, so an overlay over `/dev` is no way either. `TestAnUnguardedStepsLockOnADeviceIsItsOwn` is marked.

**An attempt.** The supervisor held each `flock`, and granted those on devices itself. The marked test passed. But seccomp cannot tell a device's descriptor from a file's, so locks on a step's own files were held too, and under a timer of 1 ms, 399 of 50,000 failed. That harms far commoner work, and was dropped.

**A second attempt.** A [witness](held-sysinfo.md) now tells of each held call that fails, so such a run can be repeated. With that, `flock` and the locks of `fcntl` were held again, and the marked test passed.
But four steps with 20,000 SQLite transactions each took 26 s in place of 3.2. Under a timer of 10 ms each ran three times, the last with no call held, and so with shared locks again. It was dropped.
