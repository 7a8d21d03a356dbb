# Open: refusals that leave no trace

A step that passes over one of these errors and exits with 0 is recorded:

- An `fallocate` of more than both `step_disk_bytes` and half of what was free at the builder's start. It fails with `ENOBUFS`, so that it cannot fill the disk. A smaller one may fail for want of room without taking any. Either is caught only if the log names the call and the error.
- A user's disk quota, the limit on open files, and strict overcommit. The builder measures none of them.
- A [shortage](starved-successes.md) that a neighbour causes and ends between two samples, unless room was already short and the log tells of it. The same goes for inodes that the step itself uses up and frees in that time, and for a [burst of forks](fork-bursts.md) that several steps share.

A seccomp listener could end the step in place of refusing `fallocate`. But a process can have only one, and the tracer needs it.

`TestASilentlyRefusedReservationSpoilsTheRun` shows the first.
