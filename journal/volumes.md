# A step on disk gets a volume

**The problem.** A step whose files outgrow its memory runs again with them on disk. They were a directory there, so [a visitor](bugs/visitors-add-files.md) or rot could change what was recorded.
`TestAFileThatAVisitorAddsReachesNoStepOnDisk` showed the first.

| option | visitors | rot | a refused write | outcome |
| --- | --- | --- | --- | --- |
| Fail such steps | closed | closed | closed | Release 0.7 ran them. |
| Run twice, and compare | mostly | mostly | mostly | It doubles the largest steps, and says nothing of one that does not repeat. |
| Let the tmpfs swap | closed | open | closed | Swap is the whole machine's, and has no checksums. |
| ext4 in a nameless file, on a loop device | closed | open | worse | The kernel learns of a full disk only at writeback, and the step reads zeros. |
| Btrfs in that file | closed | counted | counted | It needs a module and a package that most machines lack. |
| A writable FUSE file system | closed | closed | closed | A round trip for each call. Built for unguarded builders: see below. |
| **ext4 on a loop device over one FUSE file** | closed | closed | closed | Built, in 300 lines. |

Only the last two were built, so the other rows are reasoning.

The FUSE file's server keeps a checksum of each 4 KiB block in memory, and the blocks in a file with no name. It never answers with an error. On a mismatch or a failed call it exits, and the run is void.
So nothing is sampled: after the run, the builder asks the server one question, and only a living one answers.

The server is a process of its own. The builder reads the outputs, and ext4 waits for its metadata uninterruptibly. A builder that served those blocks itself could not be killed.

**Costs.** A trivial step with its `mkfs.ext4` took about 30 ms, in one run. The sums take a thousandth of what is written. Steps in memory pay nothing.
The machine needs loop devices and `mkfs.ext4`. Without them the builder still joins, and such a step fails with `limit_exceeded` and says what lacks. Falling back to a directory would have kept the wrong result.

**What is left.** Root can still write through `/proc/PID/root`, as it can to the step's memory. No walk of the disk leads there.
A builder without FUSE has no volume, and [refuses such a step](bugs/visitors-add-files.md).

**An ordinary user has no loop device.** There the same server is a whole file system, with names and attributes in its memory and bytes in the same checked blocks. I had guessed thousands of lines. It took 380, since the kernel checks permissions, kinds and whether names exist.
The test that writes 200 MB twice took 4.1 s with it, against 1.2 s on ext4, so root keeps the loop device. A property test compares both kinds with the machine's own disk.
Before Linux 6.6 an unguarded overlay cannot lie on a tmpfs, so each step under one pays for such a volume there. Other steps now stay in memory on those kernels too.

**Where a volume differed from memory.** One script, run in memory and on each kind, showed that the ordinary user's refused to punch holes and gave every directory one link. A step that passed over the refusal had other bytes under the same identity. Both are as in tmpfs now.
Still apart: ext4 cuts a time after the year 2446 back to that year. That is among [what an author vouches for](what-authors-vouch-for.md).

**A wrong turn.** The visitor's test first passed while no volume could be made at all, since a void run and an empty listing looked alike. It now demands the step's own file in the listing.

**Linux 6.1**, in qemu, found that its loop driver takes the size that the kernel has cached, which was zero. With a `fstat` first, the volumes' tests pass there, and so does a step of either kind of builder, the unguarded one as an ordinary user.

**The limit on disk** is now judged by the volume's own count of blocks and inodes, as that in memory is. That replaced a walk of the tree and of each process's open files. A sparse file no longer counts in full while the step runs, only as an output.
