# Bounding a step

A greedy step must fail alone and by name, as root or not, with cgroup v1, v2 or no delegation, at no cost to a step
that lasts a millisecond. These options were weighed, and only the last was built.

| option | why not |
| --- | --- |
| A cgroup for each step | Needs delegation, differs between v1 and v2, and bounds no disk space. |
| `RLIMIT_AS`, `RLIMIT_NPROC` | Go, Java and sanitizers reserve far more addresses than they use. Root is exempt from `RLIMIT_NPROC`, and all steps would share its count. Neither names the cause. |
| A watchdog that reads the step's `/proc` and walks its upper directory | Chosen. It first looks after 100 ms, so a short step pays for one timer. |

A watchdog is late by nature, so the kernel backs it where that is nearly free: `RLIMIT_FSIZE` against one huge `fallocate`,
the size of `/tmp`, and the PID namespace's own `pid_max` (40 µs a step). Before Linux 6.14 that setting belongs to the
whole machine, and a root builder could write it, so the kernel's version is checked first.

In a trial with a limit of 100, eight shells that each started 200 sleeps all had a fork refused. The step ended before the
first look, so the kernel's bound held but the failure had no name. Now init counts the processes that outlive the main
one, and looks at `/tmp` after a failure, and the upper directory is measured once more at the end. A quick peak of memory
is still not seen: `ru_maxrss` counts mapped inputs too, so it would blame a linker.

The disk limit was first half of the file system. On a 252 GiB disk with 73 GiB free, a greedy step would have filled the disk
before it met that limit, and every builder on it would have dropped its steps. It is now half of the free space. It has a
floor, or else a nearly full disk would make the limit so small that ordinary steps were blamed. The lower limit exposed
another gap: `sh` turns its child's `SIGXFSZ` into exit code 153, which was an ordinary `step_failed`.

## Faults that looked like the step's

**A pause.** The timeout was a deadline. A stopped builder reads no output, so a talkative step blocks, and the deadline has
passed when the builder wakes. The timeout now adds up ticks of 100 ms, and a late tick counts for 200 ms at most.

**A full disk that is no longer full.** A compiler that meets `ENOSPC` deletes its output, so the disk has room when the builder
looks. Sampling misses a quick step. The message alone is not evidence, since writing to `/dev/full` gives it too. So a
failure is the farm's if the free space is less than the step wrote (`ru_oublock`), or, when it printed that message, less than
it could have written in its time. The second rule is for tmpfs, which counts no blocks.

Resident sizes count a page once for each fork that shares it. So they only raise suspicion, and the slower
proportional sizes decide.

## The cost of watching

Benchmarks with short steps never meet the watchdog, but a compile of 1.7 s was looked at 17 times, each time after a wake-up of its own.
Now all steps' timers fall on the same tenths of a second. And no step can hold more memory or threads than the whole machine has in use,
so while `/proc/meminfo` and `/proc/loadavg` are below one step's limits, that one look stands for all. Spacing the looks by
the size of the limit would have saved as much, but lets a step overshoot further.

The supervisor's own CPU for 512 steps of `sleep 1.7`, on one builder of 128 slots. The three ran side by side, twice, on a busy machine:

| | ms a step |
| --- | --- |
| before | 2.9 and 3.2 |
| now, with the default limit of 4,096 threads, which the machine probably passed for part of the time | 1.5 and 2.0 |
| now, with a limit of 30,000 | 0.6 and 0.7 |

A builder with few slots has less to share. The builder's own process did not measurably gain from aligning the ticks of its timeouts.

## How exact the limits are

- The builder measures a step every 100 ms and at its end, so a step can overshoot in between. It measures less often if that is slow, or if the disk limit is over 3 GiB.
- The kernel bounds any one file at the disk limit, and `/tmp` at the memory limit. From Linux 6.14 it bounds the processes at about twice their limit.
- Deleted files that are still open, shared memory that is not mapped, and the kernel's own memory do not count.
- The disk limit also counts up to 40 MiB of copied inputs.
