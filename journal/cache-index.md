# The cache's index on disk

**Problem.** The index was read from every pack's summary at each start, and held in memory: about 20 GB and 90 s at 100 million blobs.

| option | for | against |
| --- | --- | --- |
| Pebble, keyed by digest | bounded memory; a library | A build's blobs are scattered over 6 GB, on a disk of 3,000 reads a second. Compaction needs room on a full disk, and goroutines in the simulator. Not built. |
| a hash table in a mapped file | no start | Writes in place need a crash protocol of their own. Not built. |
| **the log on disk, and 8 bytes a slot in memory** | Files only grow. What is stamped together lies together. A miss seldom reads. | Memory and the start still grow with the blobs. |

An entry has 64 bytes, and the newest 524,288 stay in memory. A start reads only a key of 8 bytes for each entry.

| one run, four busy cores, files in the page cache | 40 million blobs | 100 million (worked out) |
| --- | --- | --- |
| live heap, which Go's collector may double | 13.1 bytes each | 1.3 GB |
| start | 1.7 s | 4.3 s, and 6 s more to read cold keys at 125 MiB/s |
| a hit at random | 2 µs | one read, if it is not cached |

## The packs stay the truth

Every 4 s, or less often if it is large, a *checkpoint* says how much of each pack the index reflects. A write pays no sync for it. A start replays the records after it.

- If a pack is gone, shorter or unknown, or a checksum fails, the index is made again from the packs, which takes as long as every start used to. Repair's cursors go with it.
- Rot that is found while running stops collection, and the node begins again as a new incarnation.
- Collection writes a checkpoint before it deletes. Otherwise a crash would bring back entries without files, which could get receipts. A full disk removes the checkpoint instead.

**What got weaker.** A start used to look at every large blob's file. It now looks at those among the newest entries. An older file that someone deletes is found as rot is, by a reader or the scrubber.

## Migration

Versions 1 and 2 are version 3 without an index, two kinds of record, and large files with tables. So the migration is one rename, and no blob is rewritten. `TestPowerFailsAtEachPointOfAMigration` cuts the power at each write.
Only the test with the releases' real directories showed that the node's watch for deleted data took that rename for a deletion.
