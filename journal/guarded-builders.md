# Guarded builders

**The problem.** Four open bugs had one cause, that the builder had no privileges: [killed children](bugs/killed-children.md), [pauses](bugs/paused-steps.md), [links to inputs](bugs/links-to-inputs.md) and [unmapped memory](bugs/unmapped-memory.md). Even a root builder dropped the kernel's events under load, and looked at `/proc` every 10 ms for that case.

**The choice.** A farm's builder is root, and its supervisor stays in the machine's user namespace. Each step enters a second one, where root is root and `build` is an id that no account has.
A user with ambient capabilities was the other option. It needs fifteen, `CAP_SYS_ADMIN` among them, so it would be root in all but name.
An id for each step would also divide the kernel's limits for one user. But inputs are shared through one FUSE mount, and must belong to the step, and Linux 6.1 cannot map the ids of such a mount.

## Counting signals

| option | outcome |
| --- | --- |
| Tracepoints into rings, as before | It follows every fork of the machine, drains the rings every 10 ms, and loses events when starved. Deleted. The proc connector [stays for unguarded builders](bugs/killed-children.md). |
| Counters that a step's processes inherit, signals delivered less those sent | Not built. Signals merge, and one to a group is delivered many times, so the difference means nothing. |
| Holding or tracing the step's own kills | [Gave wrong results](bugs/traced-steps.md) earlier. |
| BPF that compares the PID namespaces of sender and receiver | **Chosen.** It needs no record of forks and no ring. A run costs two system calls. |

The programs are assembled in Go, with offsets from the kernel's BTF, so there is no C and no generated object. The same code ran on Linux 6.1 and 7.3.

- A timer's signal comes in the name of whichever task is running, so only the codes of `kill`, `sigqueue` and `tgkill` count, and the kernel's own SIGKILL and SIGSTOP.
- The kernel kills for memory in the name of the task that asked for some, which looks like the step's own `ulimit -t`. So `mark_victim` voids the step that asked. That may void an innocent one too.
- `strace -p` sends no signal. `sched_switch` tells when a task stops for its tracer, and that tracer's namespace tells whose it is.

The last program runs at each switch of the machine, and ends after three instructions. 400,000 switches took 587 to 713 ms of CPU without it, and 633 to 785 with it: at most 0.2 µs each, on a machine too busy to say more.

An unguarded builder keeps its looks, now an eighth of the step's age apart, from 10 to 100 ms. A step of one second gets about 30 in place of up to 100, and ten a second from then on.
The bound was 1 s at first, which gave a step of a minute about 100 looks in place of 620. But a long step's children are as short-lived as any. When a child of 100 ms was killed in a step of 4 s, 4 of 6 runs were recorded cut short, and with the bound of 100 ms, none of 6.

## Links

I expected `index=on` to be what joins an input and a hard link to it. With `index=off`, the test's names were one file all the same. What joins them is that root's overlay can follow a file handle back to the lower file. The index was kept at first, since the kernel then logs it when it cannot. It went because it [costs each step a look-up for each input](builder-cost.md).

## What is left

Root can still do anything to a step: write to its memory, or freeze it alone in another cgroup. A freezer that takes the whole builder is still counted by the supervisor's waiting thread.
