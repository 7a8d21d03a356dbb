# One copy of each BPF program for a machine

**The problem.** A guarded builder has a program on `sys_exit`, and four on signals and switches of tasks. A tracepoint runs each attached program for every task of the machine. So a compile paid 0.55 ms for each builder on its machine, and with 20 builders it took 1.7 times the CPU.

| option | verdict |
| --- | --- |
| Hooks on the few kernel functions that refuse a file or a terminal | Not built. Those functions are inlined or renamed from one kernel to the next, and cut transfers still need every call. |
| Pin the programs in `/sys/fs/bpf` | Not built. Containers do not share that mount, and a pin outlives the last builder. |
| A daemon for the machine | Not built. It would be one more process to install, and its death would void every run. |
| **Find another builder's links by the kernel's ids, and hold them too** | Chosen. |

A builder loads its programs, and looks for attached ones with the same tag, which is the kernel's hash of their code. Their name covers the shapes of their maps. If there are none it attaches its own and looks again, and all who start at once keep the copy that was whole first. Each copy has its own maps, so two copies that overlap cost time and nothing else. Builders of releases whose programs differ keep one copy each.

Rows are keyed by PID namespace, whose number no other can take while its builder holds the descriptor. A killed builder leaves its rows behind, so each names a map of its owner's, and the next builder to start removes those whose map has gone.

The program on `sys_exit` used to be detached three seconds after the last step. It now stays, since attaching a program that another builder may still hold needs a second protocol, and one copy costs little. The kernel charges the rows, 18 KiB for each running step, to the cgroup of the builder that made the table.

A row is allocated when its step starts, from a small stock that the kernel refills without waiting for memory. In a Day of 1,161,700 steps that failed eight times, on eight machines, and each step was handed back. The builder now tries again for up to six seconds. A table with all of its rows allocated would take over a gigabyte, and a map of its own for each cell would make each new cell wait for RCU.

The program that [logs look-ups](logging-look-ups.md) is still each supervisor's own. It is attached only while a workspace step runs.

## What it gained

A quiet machine of 32 cores, `af03910d` and `581eb8bb` in turn, with `--seed 2291`. The first run of all was on a fresh machine.

| | before | after |
| --- | --- | --- |
| `load main --steps 6000 --builders 20 --slots 12`: cold, s | 9.26; 8.70; 7.99 | 6.08; 6.21; 5.67 |
| builders and supervisors, ms a step | 19.1; 17.8; 17.0 | 11.3; 11.4; 11.0 |
| steps and the kernel, ms | 9.8; 9.4; 9.4 | 5.6; 5.6; 5.7 |
| `load trivial --steps 15000`, 8 builders of 32 slots: steps a second | 3,384; 4,251; 3,941 | 4,512; 4,441; 4,533 |
| `load chain --steps 400`, ms a hop | 8.1; 7.5; 8.0 | 7.9; 6.8; 7.0 |

**Tests.** `TestBuildersThatStartAtOnceShareOneCopyOfEqualPrograms` and `TestOnlyTheRowsOfBuildersThatHaveGoneAreSwept`.
