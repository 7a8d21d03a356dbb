# Urgent transfers

**Problem.** On [1,000 builders](day-on-a-farm.md), storing took 0.06 s for configure's output, 0.04 s for an archive of 2.3 MB and 0.12 s for a program of 3.3 MB. A round trip there is 2 to 3 ms. A disk does 3,000 operations a second, of which a sync takes about 9, so 3 ms.

## What came in turn

| | before | now |
| --- | --- | --- |
| a small write | 1 round trip, the rest of another's sync, 1 sync; the slower of 2 nodes | the same, mostly at an idle disk; the second quickest of 3 |
| a write of two chunks | 1 round trip, packing, 1 round trip, checking, 2 writes to the disk, 3 syncs and the rest of another's | packing, 1 round trip, checking beside 1 write and 1 sync, 1 sync |
| a small read | 1 round trip; 30 ms more if the node stalls | the quicker of 2 nodes |
| a large read | 1 round trip; 50 ms more if the node stalls | 10 to 20 ms more |

A step with five outputs, such as a link, also asked first whether the nodes had them. Up to eight files now go unasked.

## The roofline

These are worked out, for a builder with one core, at 2.5 ms a round trip and 3 ms a sync. Packing takes 4 ms a MB, and a node's unpacking and hashing 2.5.

| ms | the floor: 1 round trip, 1 sync, and packing and checking in a pipeline | this design | on the farm before |
| --- | --- | --- | --- |
| an object of 25 kB | 6 | 6, and up to 3 behind another's sync | 9 |
| an archive of 2.3 MB | 15 | 24 | 40 to 50 |
| a program of 3.3 MB, with 1 MB beside it | 23 | 32 | 120 to 139 |
| reading that program | 11 | 15 | |

So the program's time is mostly not in this path. Links end in herds, on builders that share cores, and the profiles cannot show that wait.

## The changes

| change | why this way |
| --- | --- |
| An urgent write goes to all three owners, and needs two. | The third copy is made anyway, so the cluster moves no more bytes. Only the writer's link does, so it is not done beyond 16 MiB of outputs or 1 MiB of sources, nor for a node that is 40 ms away or busy with this client's writes. The third counts as bulk, or a herd's spare copies would delay its needed ones. |
| An urgent read of up to 256 KiB asks two owners. A larger one asks the second after 10 ms without a byte. | Both draw on [the budget for repeated reads](fetching-twice.md). |
| A large blob's last chunk is synced with its file, while it is checked. Its name and its record are synced together, in the group that small blobs share. | A start passes over a record whose file has no name, so their order does not matter. The file must be whole before it has a name, so one sync remains before those. |
| Writes of the bulk and of repair wait up to 10 ms for others. | A node made 410 syncs a second, and its disk 1,800 to 2,400 operations of 3,000. An urgent write nearly always met a sync under way. On a fast disk the wait shrinks with the syncs. |
| Packing begins before the go-ahead. | It hides that round trip with no change of protocol. Sending unasked would need room in a node's budget for every waiting stream. |

A step is urgent if it has no slack and its build holds fewer than 128 slots. So is a client's upload.

`BenchmarkAWriteAndItsReadBesideBulk` has six nodes in one process, with a model of those syncs and no delay on the network. One node stalls for 50 ms in every 150. These are three alternating runs of 100 calls each, on 32 cores that the host often took, so only the medians of the first two rows are steady.

| ms | before | the disk's changes alone | and urgent |
| --- | --- | --- | --- |
| write 25 kB, p50 | 7.0 to 7.5 | 5.7 to 6.2 | 5.4 to 6.7 |
| write 3.3 MB, p50 | 43 to 48 | 32 to 33 | 32 to 35 |
| with the stalling node: write 25 kB, p97 | 28 to 48 | 17 to 48 | 12 to 14 |
| write 3.3 MB, p97 | 74 to 114 | 74 to 98 | 40 to 41 |
| read 25 kB, p97 | 2 to 32 | 4 to 32 | 1.7 to 1.8 |
| read 3.3 MB, p97 | 39 to 51 | 45 to 54 | 11 to 28 |

The changes to the disk were not measured apart. With no stalling node, the p97 of writing 3.3 MB was 55 to 386 ms before, and 47 to 126 when urgent.

On a farm with a core for each builder, storing then took 16 ms for an archive and 41 for a link, where the shared cores had 50 and 139. That run had smaller outputs and other machines, so it does not say what these changes gave.
Its clients' uploads took 120 ms in place of 64, for a reason that I did not find.

## Did storing get slower?

Between the Days at 2fffa51c and 4fb7dbb1, storing rose from 18 to 44 ms for configure and from 50 to 56 for an archive, and the clients' median upload from 62 to 75. I suspected new work for each blob, from shares, budgets and resumed uploads. So I counted one node's calls to its file system for each of ten blobs, and the round trips by reading the code.

| for one copy | 25 kB at b1087555 | now | 2.3 MB at b1087555 | now |
| --- | --- | --- | --- | --- |
| round trips | 1 | 1 | 2 | 2 |
| syncs | 1 | 1 | 3, in turn | 3, of which two at once |
| calls to write out a range | 0 | 0 | 4 | 2 |
| writes | 1 | 2 | 4 | 5 |
| files made and renamed | 0 | 0 | 1 | 1 |

The one new write is to the log of who added what, and is not synced with the blob. That log costs two syncs every 5 s. On the farm, a cache node's disk made about 1,000 writes a second in place of 1,750, of the 3,000 that it may. So the suspicion was wrong.

- **The uploads were slower on the machines that lost time to their hosts.** In the later Day, the two client machines that lost at most 1% had medians of 61 and 62 ms. Those that lost 12, 17 and 20% had 83, 85 and 105. In the earlier Day all eight had 55 to 69 ms, and none lost over 12%.
- **Configure's time had moved.** Sealing and storing together fell from 91 to 54 ms. Its store is [now gone](sealing-ahead.md#its-receipts-serve-too).
- **The archive's 6 ms are no finding.** Each figure is the mean of 20 builds, most of which inherit the same few steps. The link's store fell by 42 ms between the same runs.

The slowest uploads, of 0.8 to 1.4 s, came in three bursts and on all client machines at once. In the first two, most cache nodes had 70 to 80% of their processors busy or stolen, and cells were stalling or being replaced. Probably steps had lost their bookings, and fetched all their inputs at once. I could not confirm that.

## What a link's fetch costs

A link of the Day has 13 archives of 2.3 MB. A builder with one core asks for twelve at once, each in two chunks, so even a cold one waits for two round trips, and a third where the owner in its zone has yet to get its copy. It fetches each byte once. The rest is its processor.

| ms for each MB, from the farm's profiles and [the floor](fresh-pages.md#the-floor), roughly | |
| --- | --- |
| receiving | 0.4 to 0.8 |
| unpacking | 1.3 |
| SHA-256 | 1 |
| writing the pack, which alone is no part of the floor | 1.5 |

So one archive costs about 10 ms, and all thirteen 130 ms on a core that is shared with one or two other builders. The mean of 156 ms must therefore come from links that ran cold, or beside each other, and not from the last archive's way. I changed nothing here.
I had also guessed that each stream's own reading of the file, and new buffers, were a good part of a store. In the profiles they were 6% of the time of sending, and packing was the rest.

## Not built

- **A large blob in a pack**, if it packs to one chunk. That saves one more sync, and needs a new format.
- **Priorities on links.** A connection's calls already take turns by the frame, with 64 KiB in the kernel, so a small call passes a large one. Between connections only the network can choose, by DSCP, which would take a second connection to each node.
