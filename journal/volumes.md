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
| **A writable FUSE file system** | closed | closed | closed | Built. A round trip for each change of a name. |
| ext4 on a loop device over one FUSE file | closed | closed | closed | Built for guarded builders, and removed: it was quicker, but [looked unlike memory](bugs/order-on-disk.md). |

Only the last two were built, so the other rows are reasoning.

The server keeps a checksum of each 4 KiB block in memory, and the blocks in a file with no name. It never answers with an error. On a mismatch or a failed call it exits, and the run is void.
So nothing is sampled: after the run, the builder asks the server one question, and only a living one answers.

The server is a process of its own. The builder reads the outputs, and the kernel waits for those uninterruptibly. A builder that served those blocks itself could not be killed.

**Costs.** The sums take a thousandth of what is written. Steps in memory pay nothing.

**What is left.** Root can still write through `/proc/PID/root`, as it can to the step's memory. No walk of the disk leads there.
A builder without FUSE has no volume, and [refuses such a step](bugs/visitors-add-files.md).

**The server is a whole file system**, with names and attributes in its memory and bytes in the same checked blocks. I had guessed thousands of lines. It took 380, since the kernel checks permissions, kinds and whether names exist.
A property test compares it with the machine's own disk.
Before Linux 6.6 an unguarded overlay cannot lie on a tmpfs, so each step under one pays for such a volume there. Other steps now stay in memory on those kernels too.

**Where a volume differed from memory.** One script, run in memory and on each kind, showed that the ordinary user's refused to punch holes and gave every directory one link. A step that passed over the refusal had other bytes under the same identity. Both are as in tmpfs now.

**A wrong turn.** The visitor's test first passed while no volume could be made at all, since a void run and an empty listing looked alike. It now demands the step's own file in the listing.

**The limit on disk** is now judged by the volume's own count of blocks and inodes, as that in memory is. That replaced a walk of the tree and of each process's open files. A sparse file no longer counts in full while the step runs, only as an output.

**Small files are still slow there.** `BenchmarkSmallFilesOnDisk` makes 2,000 files, copies them and removes both in 2.0 s on five busy cores. In its profile no request stood out, and nothing was changed.
