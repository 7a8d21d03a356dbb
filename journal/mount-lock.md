# The machine's one mount lock

## The problem

In a cold build on 8 builders of 32 slots, 30% of the cores were idle while about half of the slots slept on the kernel's
`namespace_sem`. A step took it six times to write: to mount `/proc`, `/tmp` and `/build`, to move two of them, and to unmount.
It took it to read once for each layer of its overlay, and Go tools do so again for `/proc/self/mountinfo`.

The figures come from `tools/load` on one 32-core virtual machine. Other work shared it, so only runs side by side compare.

## Options

Seconds for a cold build. Each column is one series, and every run is listed.

| | 5,000 steps | 5,000 | 6,000 | 8,000 |
| --- | --- | --- | --- | --- |
| an init for each step | 6.3 | 7.3 | 6.7 | 8.8 |
| with a gate in each builder around the mount of `/build` | 6.7 | | | |
| with 0.1 ms time slices for init and the step | | | 5.9 | |
| **an init that stays** | | 6.5 | 5.7 | 7.1 and 7.5 |
| with the gate | | | | 9.8 and 10.4 |
| with short slices for init | | | 6.2 | 7.9 and 8.6 |
| with short slices for init and the step | | | 5.3 | 7.3 and 9.4 |
| with no step niced | | | 6.1 | |

The gate was the cheap idea, and it lost. It probably makes a builder's steps queue for the overlay's work on the disk as well.
Short slices were meant to let a woken holder of the lock run at once. They won in one series and lost in the next, so they were
left out. Niced readers are not the cause.

| | an init for each step | an init that stays |
| --- | --- | --- |
| trivial steps a second, of 10,000 | 3,426, 4,377 and 4,337 | 5,298, 5,931 and 6,187 |
| ms a hop, with the machine quiet | 4.39 and 3.81 | 4.15 and 3.38 |

The first pair of chains gave 7.2 and 4.5 ms, and I took that for the gain. It was mostly noise: on the busy machine both versions
ranged from 5.9 ms upwards. The gain is small because init was already [started ahead](step-cost.md) of its request.

Opening a step's sockets ahead is all that is left of that. Without it, a hop was slower in three pairs of five, so it stays.

## What a cell must forget

A cell now keeps its PID namespace, `/proc` and `/tmp`, and a step writes to the mount table twice.

| what could pass to the next step | what prevents it |
| --- | --- |
| processes | Init reaps until none is left. A cell that had to kill any is destroyed. |
| process ids | Init resets `ns_last_pid`. On a kernel without it, a cell serves once. |
| files, mode, times or attributes of `/tmp` | Any of them changes its ctime, and then it is replaced. Before Linux 6.13 a ctime can miss a change within one tick, so there it is always replaced. |
| a file with no name, in flight between two sockets | It counts as an inode in use, and `/tmp` is replaced. |
| flags and locks of standard input | The step opens it, not init. |
| IPC objects | A new namespace for each step. |
| the count of blocks written | It is summed from `wait4`, since `RUSAGE_CHILDREN` never resets. |

Replacing `/tmp` costs two more writes, after the result has gone out. Real compilers will usually pay that. It was not measured.

## What is left

I expected the queue to go. In a cold build it did not: with the init that stays, a sampled run (10.3 s for 8,000 steps) still had
about 200 tasks asleep, 47% of those on the lock in `clone_private_mount`, 27% in mounting and 22% in unmounting. Most compiles now
avoid the lock altogether, by [keeping their copies and their mount](kept-copies.md).

## The rule as built

A step's process, mount and network namespaces serve a later step only if it exited and left no process behind. Unused ones are freed after 30 s, except one set for each builder.
