# Refusals that leave no trace

**Closed, but for a stated limit.** A step now [writes to memory](../private-files.md), which refuses nothing, so the disk's part applies only to a run that has outgrown that. [A cgroup](../cgroups-for-steps.md) counts refused forks. What no design can close is [left to a recipe's author](../what-authors-vouch-for.md).

The machine's open files are now sampled, at each run's start and end and at least once a second. A run is void if they were nearly used up. `TestAMachineWithoutFilesSpoilsRunsButOneWithoutTerminalsDoesNot` supplies the figures; no real machine was drained. A shorter shortage goes unseen.

The same was tried for pseudo-terminals, and undone. A tester of the fix showed that one step which leaks them then fails every other build, though nearly no step needs one.

They are now sampled again, but a shortage only makes a success suspect. The [inquest](killed-children.md) then tells whether the step looks for a terminal at all. If it does, no run counts while the shortage lasts, and the build fails with `builder_lost`, naming `kernel.pty.max`. Other steps take two or three runs in that time. `TestAShortageOfTerminalsSpoilsOnlyTheRunsThatAskForOne` supplies the figures.

**A guarded builder now sees each refusal.** The BPF program at the end of each system call follows all its runs (`sandbox/seams/shortages.go`). A run is void after `ENFILE`, after `ENOSPC` from an `open`, which only a terminal gives, and after `EMFILE` under a limit that the step neither began with nor set.
So a test may still use up its descriptors on purpose. Limits are compared modulo 1,021.
`TestARefusedDescriptorSpoilsTheRun` and `TestTheBriefestShortageSpoilsAGuardedRun` fail without that. The second has a seccomp filter give the errors; no real machine was drained.
Each call of the machine now runs that program while any guarded step does. A trivial step took 1.88 ms in place of 1.75, in single runs on three cores.

An unguarded builder has no BPF, and still misses a shortage between two samples, and a limit that somebody lowers under a running step. The first test is marked for it.
And a kernel that preempts BPF programs can skip one for a call.

**inotify and fanotify.** All steps share one stock of instances and watches with the builder's user. A guarded builder now voids a run after `EMFILE` from a call that makes an instance, or `ENOSPC` from one that adds a watch.
The first is also the error for a process with no descriptor left. The kernel's `next_fd` tells that case, which stays the step's own: `TestAStepWithNoDescriptorLeftMayAskForInotify`.
A step that uses up the stock alone looks like one whose neighbour did, so it fails with `builder_lost` and the name of the limit. The new instructions come after the program has found a step's row, so other programs' calls cost what they did.
Five new rows of `TestTheBriefestShortageSpoilsAGuardedRun` show it. `TestAnUnguardedBuilderHearsOfAShortageOfInotify` is marked.

A guarded builder of 0.9 may have recorded such a result, and nothing in an entry tells. That, [a late mapping](mapped-inputs.md#a-mapping-that-is-made-during-the-copy) and guarding on arm64, where the programs read the wrong registers, are the reasons for raising `step.Behaviour` to 10.

The rest of this report tells how things stood before.

**How it showed.** A step passed over a refused `fallocate`, printed nothing of it, and its result was recorded. That call takes its room faster than any watchdog looks, or fails without taking any.

**Found by.** A review of the fix for [starved runs](starved-successes.md).

**Fix.** A seccomp filter holds each `fallocate` of more than an eighth of what was free at the step's start. One of more than both `step_disk_bytes` and half of what was free at the builder's start is refused, and the step fails with `limit_exceeded`. If the disk lacks the room for a smaller one, the run is discarded.
Under strict overcommit the kernel refuses memory and counts nothing, so a builder does not start there, as under a hard `ulimit -v`.
From Linux 5.14, the quotas of the builder's user and group are sampled with the disk's room. A run is discarded if ext4 or Btrfs counted an error meanwhile.
The hard limit on open files is part of the system image, up to 524,288, so a builder with a low one shares no result with others. `TestALowHardLimitIsAnotherImage` fails without that.

**Tests.** `TestASilentlyRefusedReservationSpoilsTheRun`, `TestASuccessThatMetAFullDiskIsAFault`, `TestStrictOvercommitIsRefused`, `TestADiskIsFullAtItsQuota` and `TestAnErrorOfTheFileSystemSpoilsTheRunsThatItOverlaps` fail without the fix.
The kernel at hand supports no format of quotas, so that test supplies the figures, and the call itself was checked only by `strace`.
A review found that XFS keeps its default limits under the id 0, on which it enforces none (`xfs_trans_dqresv` in the kernel). A root builder would have taken them for its own, and now passes over them. `TestTheDefaultQuotaOfXFSIsNotRoots` checks only that rule.
Btrfs was tried once: a byte of a step's file was changed in the disk's image. `cat part | wc -c` recorded 0 before the fix, and 100000 from a second run after it.

**Cost.** A held call can fail with `EINTR`. A process can have only one seccomp listener, so a step that installs its own is ended, and starts again with no call held. A machine with `vm.overcommit_memory` at 2 must change it. A soft quota counts as a hard one. Each sample takes four more system calls, which is unmeasured.

## Still open

A step that passes over one of these errors and exits with 0 is recorded:

- The limit on open files, if that is above 524,288. A lower one decides the result too, but only builders with the same limit [share it](builders-start.md). The whole machine's limit on them.
- A quota group of Btrfs, and an I/O error that [leaves the file system writable](read-only-disk.md) and is not counted in time, such as a failed read of data on ext4 or XFS.
- A [shortage](starved-successes.md) that a neighbour causes and ends between two samples, unless room was already short and the log tells of it. The same goes for inodes that the step itself uses up and frees in that time, and for a [burst of forks](fork-bursts.md) that several steps share.
- A refused `fallocate` that was not held, unless [the log names the call and the error](log-names-fallocate.md).

Seccomp sees a call only before it is made. To see what each returns, a tracer would have to stop twice at every one, and [tracing gave wrong results](traced-steps.md).
One limit on open files for all steps would have to be 4,096, the kernel's default, or else refuse such builders. Under it, `paste` of 5,000 files into a pipe gave a wrong count where it had given the right one. No fix is left to try.

`TestARefusedDescriptorSpoilsTheRun` shows that a refused descriptor goes unseen.
