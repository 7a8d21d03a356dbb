# Refusals that leave no trace

**How it showed.** A step passed over a refused `fallocate`, printed nothing of it, and its result was recorded. That call takes its room faster than any watchdog looks, or fails without taking any.

**Found by.** A review of the fix for [starved runs](starved-successes.md).

**Fix.** A seccomp filter holds each `fallocate` of more than an eighth of what was free at the step's start. One of more than both `step_disk_bytes` and half of what was free at the builder's start is refused, and the step fails with `limit_exceeded`. If the disk lacks the room for a smaller one, the run is discarded.
Under strict overcommit the kernel refuses memory and counts nothing, so a builder does not start there, as under a hard `ulimit -v`.

**Tests.** `TestASilentlyRefusedReservationSpoilsTheRun`, `TestASuccessThatMetAFullDiskIsAFault` and `TestStrictOvercommitIsRefused` fail without the fix.

**Cost.** A held call can fail with `EINTR`. A process can have only one seccomp listener, so a step that installs its own is ended, and starts again with no call held. A machine with `vm.overcommit_memory` at 2 must change it.

## Still open

A step that passes over one of these errors and exits with 0 is recorded:

- A user's disk quota, the limit on open files, and an I/O error that [leaves the file system writable](read-only-disk.md).
- A [shortage](starved-successes.md) that a neighbour causes and ends between two samples, unless room was already short and the log tells of it. The same goes for inodes that the step itself uses up and frees in that time, and for a [burst of forks](fork-bursts.md) that several steps share.
- A refused `fallocate` that was not held, unless the log names the call and the error.

Seccomp sees a call only before it is made. To see what each returns, a tracer would have to stop twice at every one. A quota could be sampled with `quotactl_fd`, like the disk's room. That is untried, since the kernel at hand supports no format of quotas.

`TestARefusedDescriptorSpoilsTheRun` shows the limit on open files.
