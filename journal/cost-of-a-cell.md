# What the supervisor costs a step

**The problem.** In a profile of a small day, a quarter of the supervisor's time went to looking at each step ten times a second. And each trivial step mounted and unmounted `/build`, under [a lock of the whole machine](mount-lock.md).

The figures are from the benchmarks of `sandbox`, guarded, on four busy cores, three times in turn. Trust only the CPU time, which includes the step's own process.

| change | CPU for a step before, ms | after |
| --- | --- | --- |
| Its files are counted once a second, unless the machine's memory has grown by half of a limit. `sleep 1.3`, 32 at once | 6.1; 6.0; 5.3 | 5.5; 5.2; 5.0 |
| `/build` stays mounted between steps with no overlay. `true` | 1.43; 1.48; 1.41 | 1.30; 1.29; 1.30 |

The second also took the rate from about 2,100 steps a second to 2,500, since an unmount waits for every processor. It should gain more on 32 cores, which I did not try.
The builder empties the directory, and resets its mode and times. If a step left flags or extended attributes on it, the cell ends.
With the first, a step that fills memory with empty files, or meets its cgroup's limit on processes, is ended after up to 1 s in place of 0.1 s.

Two changes are not measured apart. The tracer reads a shielded thread's status only if a signal may have cut its call, which was 0.35 ms an edge in a profile. And the supervisor has a quarter of a large builder's processors: at 0.35 ms of Go code a step, two would bound it to 5,700 a second.

**What is left** of the 1.3 ms: about 0.7 is the process itself, with its clone and exec. The builder's side has 0.2. The rest is spread out: Go's scheduler 0.12, a new IPC namespace 0.05, the look at the loopback 0.04.

| not built | why |
| --- | --- |
| Keeping the IPC namespace if it is empty | The next step's ids would tell what ran before it. |
| A cheaper unmount of an overlay | Most of it is freeing an entry for each file that the step touched. An overlay cannot outlive its upper directory. |
| Sparing the kernel's line about `xino` | It comes with any overlay over two file systems that [keeps its inode numbers](private-files.md). |

**A step's peak of memory** comes from `wait4` and from the looks. A main process shares the supervisor's memory up to its exec, so trivial steps seemed to hold up to 88 MB. A peak within the supervisor's own now counts as none.
