# A freeze of one cell's cgroup went unseen

**How it showed.** On Linux 6.1, a guarded builder with `owns_cgroup` ran a step that wrote 200,000 bytes to a pipe in one call. Its cell's cgroup was frozen for 0.3 s. The write ended after 65,536 bytes, and that result was recorded.
Freezes of the builder's whole cgroup, from none to 8 s long, each voided the run.

**Cause.** The supervisor counts [pauses](paused-steps.md) by being frozen too, and it is outside the cells' cgroups.

**Fix.** Each cell's cgroup holds a sleeper of its own, which is counted as the supervisor's is. No freeze of a cgroup can reach a step and spare that process. A sleeper that is dead or stopped voids the run and spends the cell.
It is a fork of the supervisor that shares no memory with it, since a kill for the step's memory takes all who share. `pids.max` is one higher for it. Without `owns_cgroup` there is none.

| other cure | why not |
| --- | --- |
| Move init into the cgroup | It shares the supervisor's memory, and its children wake it. |
| Poll `cgroup.events` | It also changes at each step's start and end. |
| Have the counting thread wait for inotify's news of each `cgroup.freeze` | Removing a watch is news too, so each cell's end would void its neighbours' runs. |
| Read and sort such news after each step | It is a second detector. |

**Cost.** A fork for each cell, with 120 KB of page tables and up to the supervisor's 7 to 10 MB as that changes its own pages. Each step reads one more status file twice.

**Test.** `TestAFreezeOfOneCellIsAPause`, as root, with `QUARRY_TEST_CGROUP` naming an empty cgroup. It ran in qemu on Linux 6.1.197. Before the fix, its three freezes of a cell went unseen. With it, five runs of five saw those, and the freezes of the service and of the builder's leaf. The limits of memory and processes hold as before.
