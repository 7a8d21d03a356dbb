# Small writes behind bulk

**Problem.** A step's small output is on the critical path, and its sync waits for all that was sent to the disk before it. A node could have
64 large streams, each with two chunks queued at the disk, and repair put batches of 8 MiB into the same commit as small writes.
At a cloud disk's 125 MiB a second, that is seconds.

The figures are from a model, not a real disk: `TestASmallWriteWaitsBehindFewBytes` has one queue of 125 MiB a second in virtual time. It starts
24 streams and 8 batches of repair, 256 MiB in all, and makes small writes meanwhile.

| | a write of 20 KiB, longest | of 1 MiB, longest | the bulk |
| --- | --- | --- | --- |
| as it was | 1,272 ms | 383 ms | 2.10 s |
| two pieces at a time, earliest deadline first | 34 to 54 ms | 441 to 502 ms | 2.2 s |
| **about 4 MiB at a time, fewest bytes left first, every fourth turn to the oldest** | 56 ms | 71 to 80 ms | 2.36 s |

Deadlines were meant to prevent starvation. Under overload every deadline has passed, so they gave first come, first served. The last row's
bulk takes longer because 25 MiB of small writes now pass it.

On a fast local disk, one upload of 256 MiB ran at 458, 432 and 745 MB/s before, and 405, 468 and 671 after (in turn, on a busy machine).

Two more changes rest on arithmetic alone:

- Blobs over 32 MiB were dropped from the page cache as they were written. Repair and the next step then read them from the disk, which is
  2.5 s for 330 MB. The limit is now 1 GiB.
- The scrub read 32 MB a second, a quarter of such a disk. It now reads 10.

## After a failed sync

Linux reports a failed write-back once, and then shows the pages as clean. A node that restarted read its pack's tail back from them, synced
nothing, and gave receipts. Dropping the tail was no option, since the last confirmed group is in it. A start now writes the tail again in place, and then syncs.

That was tried once on a running cluster, with one node's ext4 on a loop device whose backing file ran out of room. The kernel failed 68 calls of `fdatasync` with ENOSPC, and all 16 builds of that time succeeded.
The node was killed, given room and started. Once it was synced, its disk was mounted afresh, and it alone served all 20 outputs.
