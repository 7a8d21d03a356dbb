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
first look, so the kernel's bound held but the failure had no name.

Resident sizes count a page once for each fork that shares it. So they only raise suspicion, and the slower
proportional sizes decide.
