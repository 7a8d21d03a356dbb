# Directories had another order on disk

**How it showed.** A step that ran `find` listed its own files in one order in memory, and in another once they had outgrown that. Both runs have one identity, so the builder's limit decided which was recorded.

**Found by.** An audit of the journal.

**Cause.** A tmpfs lists by the time of creation. A guarded builder's volume was ext4, which lists by a hash, and an unguarded one's had the oldest first.

**Fix.** Every [volume](../volumes.md) is now Quarry's own file system. It learns the order from a tmpfs as it starts, since the rules for that and for renaming differ between kernels (`volume/order.go`).
Comparing the two showed more, which is mended too: the size of a directory, the block size by which programs buffer their output (a tester's find), times after 2446, the owner of `/tmp`, and on unguarded builders access control lists, `O_TMPFILE` and `SEEK_HOLE`.

No builder needs loop devices or `mkfs.ext4` any more. Without those, a guarded one had refused large inputs below [a deep directory](silent-cross-device.md), since it copies them to disk.

**Tests.** `TestDirectoriesHaveOneOrderInMemoryAndOnDisk` and `TestAStepSeesOnDiskWhatItSeesInMemory` fail without the fix. `TestAVolumeListsAsATmpfsDoes` draws changes at random. All ran only under Linux 7.3.

**Cost.** A guarded step on disk is slower. These are single runs on three cores of a loaded machine.

| step | ext4 | now | without the kernel's write cache |
| --- | --- | --- | --- |
| 1 GiB in writes of 1 MiB | 0.4 s | 2.0 s | 2.1 s |
| 1 GiB from `head`, and read again | 2.0 s | 3.7 s | 29 s |
| 200,000 writes of 100 bytes | 0.6 s | 0.6 s | 37 s |
| `/usr/include` copied twice and removed | 4.2 s | 47 s | 20 s |

The server keeps names in its memory, which no step's limit counts.

**What failed.** Ext4 without `dir_index` lists the oldest first and reuses gaps. Creating 20,000 files in one directory took 16 s there.
With the write cache, the kernel stamps writes and the server new files, so a later file could be 4 ms older, as a tester of builders found too. And a file that was still open had no blocks. `TestALaterFileIsNeverOlder` and `TestAFileHasBlocksBeforeItIsClosed` show those. Mending the second took the last row from 25 s to 47.

**What is left.** The file system's type, a sparse file's count of blocks and the edges of its holes still differ. Those edges also vary from run to run in memory, with the size of the pages that the kernel has free.

A volume also has no times of birth and no flags for `chattr`, and no read moves a time of access. It lists extended attributes by name. A write through a mapping always moves the file's time, which a tmpfs omits if the page was read first.

## The time after `truncate`

A tester of builders saw that `truncate` by name, to the size that a file has, moved its time only in memory. With the write cache the kernel keeps that time itself, and takes none from the server.
The server now ends at such a call, and the step runs again on a volume without that cache (`volume/truncate.go`), at the cost of the table's last column. `TestTruncatingToTheSameSizeMovesTheTimeOnDiskToo` fails without that.
