# A freeze of one cell's cgroup goes unseen

**How it showed.** On Linux 6.1, a guarded builder with `owns_cgroup` ran a step that wrote 200,000 bytes to a pipe in one call. Its cell's cgroup was frozen for 0.3 s. The write ended after 65,536 bytes, and that result was recorded.
Freezes of the builder's whole cgroup, from none to 8 s long, each voided the run.

**Cause.** The supervisor counts [pauses](paused-steps.md) by being frozen too, and it is outside the cells' cgroups.

**Open.** systemd and Docker freeze a service whole. Only a person or a program that writes below a delegated cgroup meets this.

| cure | why not yet |
| --- | --- |
| Poll `cgroup.events` | It also changes at each step's start and end. |
| Have the counting thread wait for inotify's news of each `cgroup.freeze` | Removing a watch is news too, so each cell's end would void its neighbours' runs. |
| Read and sort such news after each step | It should work, but is a second detector. |

**Test.** `TestAFreezeOfOneCellIsAPause`, as root, with `QUARRY_TEST_CGROUP` naming an empty cgroup.
