# Telling a JVM its memory limit

**The problem.** A JVM takes a quarter of the machine's memory for its heap before it collects in earnest. Under a limit of 400 MiB, a program that keeps 60 MiB alive was killed.

| option | outcome |
| --- | --- |
| `JAVA_TOOL_OPTIONS` | No. The environment would differ between builders, under one identity, and each JVM prints a line about it. |
| Files that stand in for a cgroup's | No. A JVM looks for the mount's type in `/proc/self/mountinfo`, which cannot be covered. |
| The step's real cgroup, mounted for it | Not built. It serves only builders that have one to give, so another way would be needed as well. |
| `ulimit -v`, which a JVM heeds | No. It refuses calls, and steps pass over that. |
| Answering `sysinfo`, by which the C library learns the size of memory | **Chosen.** OpenJDK 17 and 25 both took a heap of 121 MiB, and succeeded. |

**What it costs.** A held call takes 5.5 µs, and a compile by GCC makes three. The step needs a listener, so one that installs its own starts again, untold.
A signal whose handler does not restart calls can make a held one fail: under a timer of 1 ms, 20 and 24 of 20,000 did. The C library does not check that, and then reports a wrong size.
So the call is held only under a limit below half of the machine's memory, which is the default. From there up, a quarter fits.

`/proc/meminfo` still tells of the machine.
