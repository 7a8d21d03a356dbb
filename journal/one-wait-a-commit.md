# One wait for the disk in a commit

**The problem.** Each write of the ledger's log waited for two syncs in a row: Pebble's, and then that of the [watermark](bugs/ledger-rot.md), which tells rot at the end of the log from a torn write.
The floor is one sync. What had to stay: once a batch is acknowledged, no loss of power followed by damage to the log loses it unnoticed, and no loss of power alone puts a disk in doubt.

| option | why not |
| --- | --- |
| Sync the same mark beside the log | A loss of power between the two leaves a mark that is ahead, so sound disks look damaged, perhaps all at once. |
| Sync the mark later, in the background | The last acknowledged batch is uncovered until then. That is the very case of `TestNoSyncedBatchIsLostUnnoticed`. |
| A second record in the log itself | It goes with a log that is cut short. |
| Our own file for Raft's log, with the mark in it | One sync still orders neither write before the other, and it needs a new store. |

**The choice.** The watermark's file takes a copy of the batches that are being synced, and a mark that counts only the earlier ones. A copy claims nothing, so both files are synced at once.
At a start, batches that the log lacks are committed from the copy. It no longer matters whether they were torn or rotten. A loss that reaches below the mark is damage, as before.
Copies take two slots in turn. With one, a torn commit destroys the copy of the last acknowledged batch, and `TestATornCommitNeitherDamagesNorUncoversTheLast` fails.

**Gain.** `BenchmarkCommit`, in µs for a commit, in three alternating runs. The machine was busy, so trust the count: one wait, where there were two. The effect on a whole build was not measured.

| disk | entry | before | after |
| --- | --- | --- | --- |
| local | 500 bytes | 235, 235, 248 | 207, 647, 216 |
| local | 20 kB | 363, 422, 395 | 397, 895, 378 |
| with 2 ms added to each sync | 500 bytes | 5,161, 5,127, 5,456 | 2,623, 3,004, 2,633 |
| with 2 ms added to each sync | 20 kB | 5,353, 5,400, 5,342 | 2,809, 3,574, 2,843 |

So a disk whose sync takes 0.1 ms gains nothing that shows. A slow one halves the time, if it serves two syncs at once, as the added sleep assumes.

**Cost.** The log's bytes are written twice, and there are as many syncs as before. Over 64 KiB between two syncs, a commit takes them in a row and copies nothing.
The file of earlier stores, a bare mark, is read as before.

## Rot in the last batch and in its copy

At first a copy with a bad checksum passed for a torn one. So rot in both files lost an acknowledged batch unnoticed, where the two syncs in a row had caught it. So did a watermark that was cut to just 12 bytes, which looked like a bare mark.
Peers, witnesses and the bookmark notice such a disk only if they are in reach, or the machine has not restarted. The contract allows that for a disk that is rolled back, but not for a damaged one.

| option | why not |
| --- | --- |
| Advance the mark in the background, after the answer | A third sync for a lone commit, and the batch is still uncovered until it ends. |
| Take every bad copy for damage | A loss of power in a commit puts all disks in doubt at once. |

**The choice.** Each sector of 512 bytes has its own checksum, and the file is written in full when the store opens. A torn write then leaves sound sectors, old or new, and rot leaves a bad one, which is damage.
That needs no further sync and leaves no gap. It costs 0.8% more bytes. It rests on what the mark already assumed: that a disk writes a sector whole.
Rot in an unused part of the file now also makes the scheduler fetch the ledger again. `TestDamageToTheLastBatchAndItsCopyIsNoticed` failed in 6 of its 12 cases before.
