# A cgroup for each step

**The problem.** Memory was measured from `/proc`, at intervals, which [misses some](bugs/unmapped-memory.md) and lets a step overshoot.

**The choice.** Where the builder is told that its cgroup is delegated to it, it moves into a leaf, and each cell gets a sibling with `memory.max`, `memory.oom.group` and `pids.max`. The main process starts there by `CLONE_INTO_CGROUP`. Init stays outside, since it shares the supervisor's memory, and a kill for memory takes all who share it.
The builder never guesses: root may write to any cgroup, so being able to says nothing of being meant to.

A cgroup refuses a fork, where the watchdog ends the step. So its counters are read after every run, and a step that met a bound never counts, whatever it printed. A cell that has met one is not used again, so the counters need no earlier reading.

**Tried** in qemu, without acceleration, on Debian's Linux 6.1.197 with cgroups of version 2, under limits of 100 MiB and 30 processes. The suite itself uses plain directories.

| step | outcome |
| --- | --- |
| A child takes 200 MB, and the shell passes over its death | past its memory |
| Writes 150 MB, and removes that | past its memory, and succeeds on disk |
| Writes 70 MB, three times in one cell | succeeds each time |
| Keeps 150 MiB in memfd files that are only mapped, or 120 in segments | past its memory |
| Passes over refused forks; a fork bomb | past its processes |
| Meets `pids.max` or `memory.max` of the builder's cgroup | void |
| The same for memory, guarded, with no cgroup of its own | void, by the count of signals |

Linux 6.1 counts a refused fork where it was asked for, whichever cgroup refused it. `pids.peak` tells the two apart.

**The shipped unit** ran in the same guest, under systemd 252, with a real cluster and client. It took over a state directory that belonged to the old user. A step that outgrew its memory ran again on disk, one past it failed by name, and one whose child was killed ran again.
An input and its link stayed one file while the kernel's caches were dropped. After a SIGKILL, and after a restart, the builder came back and no mount or old cgroup was left. A freeze by systemd was not tried, since the guest had no D-Bus.

The sandbox's own tests passed in that guest too, guarded and not. Left out were those that need a compiler or a debugger, the one of 320 steps, and two of a race between threads.
