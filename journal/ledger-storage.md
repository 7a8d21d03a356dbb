# The ledger's storage and commit path

One commit lies on the critical path of every step, and the trace outgrows memory.

## One database

The log and the state share one Pebble database. The alternative, a second database without a write-ahead log for the
state, writes fewer bytes. It was not built: it must track which entries are flushed before it trims the log, and that
depends on background timing, which a simulator cannot replay. With one database, a crash leaves a prefix of the batches,
the state is never ahead of the log, applying needs no sync, and the commit index need not be stored.

A snapshot is then a checkpoint of the whole store, log included. It travels in ordinary messages that the receiver asks
for, so the simulated network covers it and a lost message costs one chunk.

## The commit path

Whatever arrives during one sync shares the next; there is no batching timer. An established leader sends, then applies
what is committed, and only then syncs its new entries.

Raft's election timer draws from an unseeded source and cannot hear of a broken connection, so the replica keeps its own.
Followers campaign in a fixed order, 100 ms apart, after 600 ms of silence or at once on a broken connection. A separate
goroutine sends pulses for up to 3 s while the replica waits for its disk, so that a slow sync causes no election.

## Figures

Three schedulers in one process, over TLS on loopback, on a real disk. The 32-core machine was shared and at times had a load
average above 200, so these are pessimistic.
A range covers four runs; the others are one run.

| | |
| --- | --- |
| one commit, proposed to applied | 0.75 to 1.7 ms |
| results a second, 5,000 in flight | 38,000 (load average 99) to 105,000 |
| `Confirm` with nothing new to witness | 0.21 ms |
| a stopped leader is replaced | 34 ms |
| applying, while the trace grows to 10 million entries | 94,000 a second |
| tables on disk at that size, one output and no log blob | 109 bytes an entry |
| opening it again | 1.1 s |
| looking up 40,000 absent ids in it | 63 ms |
| looking up 40,000 present ids, just after opening | 428 ms |
| the same among 1 million entries, with a warm block cache | 59 ms |
| `Hot`, over 40,000 ids in turn | 240 ns each |

A step that printed something stores 33 to 36 bytes more, for its log's digest and size. Pebble skips the last level's Bloom filters unless asked, on the guess that keys are usually present;
here each new result is a look-up of an absent key, so they are switched on.

## 100 million entries

`tools/tracefill` applied synthetic entries in the order of their ids, in 551 s. Sorted entries leave tables that do not
overlap, so a trace that grew at random has more levels to search, and compactions to pay for. One entry in ten has a log.
The files were probably in the page cache, and the machine's load average was near 200.

| | measured | a billion, worked out |
| --- | --- | --- |
| tables | 113 bytes an entry | 113 GB |
| from `quarry up` to `ready`, with three such schedulers | 0.5 s | seconds: a start reads the list of 10,000 tables, and none of them |
| 40,000 present ids that are not in memory | 324 to 444 ms | the same number of blocks, but from the disk |
| 40,000 absent ids | 28 to 34 ms | far slower: the filters take 1.25 GB, and the block cache has 256 MiB |
| a new scheduler fetches the ledger | 210 MB/s over the first 4.6 GB, so 54 s | 9 minutes |
| 4,000 trivial steps on top of it | 2,377 a second | |

So a billion entries need a larger block cache, and the limit of 128 bytes holds while fewer than half of the steps print:

| bytes an entry, among 500,000 | no logs | all with logs |
| --- | --- | --- |
| **Snappy, where it saves 12%** | 108 | 142 |
| Snappy, where it saves 3% | 106 | 142 |
| MinLZ, 3% | 102 | 142 |
| Zstandard, 3% | 98 | 135 |

An entry with a log holds three digests, 96 bytes that nothing shrinks. No setting brings it under the limit, so none was changed.

A scheduler's directory took 212 MB after 40,000 entries. Pebble reserves 35 MB for each write-ahead log, and keeps several for
reuse. Reserved space makes a sync no faster (see [transport-speed.md](transport-speed.md)), so the ledger reserves none.
