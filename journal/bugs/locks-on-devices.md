# A lock on `/dev/null` reached other steps

**How it showed.** Two steps each ran `flock -n` on their log, which was `/dev/null`. One was refused, skipped its work, and was recorded.

**Found by.** A tester of the sandbox.

**Cause.** A lock belongs to an inode, and each step's devices were binds of the machine's.

**Fix.** A guarded builder gives each cell a `/dev` with nodes of its own.

**Test.** `TestAGuardedStepsLockOnADeviceIsItsOwn`.

**Cost.** Twenty more system calls whenever a cell takes another root.

## Still open

An unguarded builder shares them as before. A user namespace can make no device node, and the kernel opens none on a file system that was mounted in one, so an overlay over `/dev` is no way either. `TestAnUnguardedStepsLockOnADeviceIsItsOwn` is marked.
