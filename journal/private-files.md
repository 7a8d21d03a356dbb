# A step's files, where nothing else can reach them

**The problem.** A step wrote to the builder's disk, under a path that other programs could visit, and read the machine's live `/usr`. Each accident that followed got a watcher, and the list of wrong results still grew.

**The choice.** Each cell has a tmpfs with no mount point on the machine. The supervisor makes it with `fsmount`, init moves it into the cell's namespace, and the builder gets its descriptor. A run takes two directories in it, and one mount. The root is a read-only overlay over a tree that the FUSE server shows, which a cell keeps while its steps name the same tree.

| option | outcome |
| --- | --- |
| `size=0,nr_inodes=0`, as first designed | Dropped on reading `shmem_statfs`: with no limit the kernel keeps no count, so nothing could bound a step without a walk. 64 TiB and 2^40 inodes refuse as little, and one `fstatfs` tells the use. |
| A new tmpfs for each run | Not built. It needs no emptying, but adds a mount and an unmount, which [take a lock of the whole machine](mount-lock.md). |
| One tmpfs for all cells | Not built. It would not tell whose files fill it. |
| The root as a plain bind of the FUSE tree | Not built. Steps would share its inodes, and so their locks. The overlay also adds the four mount points that an image may lack. |
| A new network namespace after each step | Not built, for its cost. A cell whose loopback has carried a packet is not used again, since a closed port stays taken for a minute. |

Builder and supervisor now keep one socket for each cell, and speak `gob` on it. That replaced the hand-written framing, the spare calls and the replacing of a live supervisor.

**What it costs.** 3,000 runs of `true`, one at a time, on three busy processors, with the system bound in both versions. Only the CPU time is to be trusted, and that to about a quarter.

| CPU for a run, ms | before | now |
| --- | --- | --- |
| no overlay | 0.73 | 1.14 |
| under an overlay | 1.30 | 0.96 |

The first row is a loss. The old benchmark used one directory again and again, and the new one makes and removes two. Nothing is tuned yet: a cell could keep `/build` mounted, as it keeps its root, and the second reply could go.

**Past its memory** a step is killed. If files were a sixteenth of the limit or more, it can run again with `/build` and `/tmp` on disk. Only such a run still needs the walks, and the holding of `fallocate`.

**The order of a tmpfs** follows from the changes made to it, by rules that differ between kernels. Six kinds of change are tried at the start, and the listings go into the image. Linux 6.1 gave `ceadb fceab gfcea agfe geaf hgeaf`, and 7.3 gave `ceadb fceab gfcea gfea gfea hgfea`.

**A wrong guess.** I took tmpfs to serve under any overlay. An unprivileged one keeps its marks in `user.*` attributes, which tmpfs has only from Linux 6.6. There an unguarded builder keeps `/build` on disk. At first `/tmp` went along, and a test in a guest with 6.1 showed that.

**A line in the kernel's log** comes with each overlay, since its layers are now on two file systems and it has `xino=on`. I saw that only in the guest's log. Without `xino` there is none, but files and directories would be on different devices, and a directory would get a new inode number whenever the kernel forgot it, which `tar` takes for a rename. So the line stays. On a slow serial console, keep `kernel.printk` below 7.

**What stays.** An ordinary user's namespace can map one id, so for an unguarded builder `/` belongs to the step's user. Without FUSE the machine's directories are bound as before, with their times and locks.
