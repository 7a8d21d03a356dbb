# Years of trace

**The problem.** At the target the trace gains 80 million entries a day: 29 billion and 2.8 TB in a year. Their Bloom filters outgrew the fixed block cache of 256 MiB on day 3. Pebble reads a filter whole, about 160 kB, so from then on the filters made a miss dearer.

## The cache, and which filters to use

The cache is now an eighth of `memory_bytes`, and at least 256 MiB. That alone cannot do: a year's filters take 36 GB, and the default's 1.5 GiB holds those of 12 days.
So look-ups use all filters while they fit, then all but the last level's, and then none (`ledger/disk/filters.go`). More tables stay open too; the limit was 1,000, or two days' worth. That part is not measured.

A year does not fit this disk, so the cache was shrunk instead, beside 20 million entries: `tracefill -entries 20000000 -look-up 20000 -cache-bytes N`. Each is one run. Trust the bytes; the machine was busy, and all reads came from the page cache.

| cache | like day, at 12 GiB | filters now used | a single miss read | and now reads | 20,000 misses at once took | and now take |
| --- | --- | --- | --- | --- | --- | --- |
| 256 MiB | 1 | all | 118 bytes | 119 bytes | 37 ms | 36 ms |
| 12 MB | 34 | upper levels | 90 kB | 4.5 kB | 64 ms | 231 ms |
| 4 MB | 100 | upper levels | 172 kB | 35 kB | 61 ms | 222 ms |
| 1.1 MB | 365 | none | 415 kB | 19 kB | 2,800 ms | 361 ms |

A large batch got slower in the middle rows, because 125 of its ids share each of the 160 tables, and so its filter. On a real day 34 there are 16,000 tables, and they would not.
In the third row the upper filters barely fit. Pebble splits its cache into shards, and at this scale each holds only a few filters, which is the likely cause.

**With the default memory, the target is missed.** After a year a miss should read no more than on day 1, which is nothing. It reads a few blocks in each level, which grows only with the logarithm of the trace. Reading nothing takes 10 bits of memory for each entry, wherever the entries are.

## Memory for a year's filters

No design reads nothing for a miss without some bits of memory for each entry: a filter that is wrong once in 100 needs at least 6.6, which is 24 GB a year. So the question is only how dear that memory is.

| option | a year | outcome |
| --- | --- | --- |
| Raise `memory_bytes` | 400 GiB, since the trace gets an eighth | It also raises every bound on builds. |
| Ribbon or fuse filters | 26 to 33 GB in place of 38 | Not built. The same class of machine is needed, and old tables would need both kinds read. A false no gives one identity two results, so this is the last place for new code. |
| A hash table on disk: one read for each miss at any size | none | Not built. It meets the letter by making day 1 forty times worse, and 36,000 misses a second do not fit 3,000 operations. |
| **`trace_cache_bytes`, for the trace alone** | **64 GiB** | Chosen. |

Each level's filter was wrong about once in 100, so a miss also grew dearer with the number of levels. The small levels now get 14 or 16 bits for each key, which takes 4% more memory. By itself that took a miss from 106 to 71 bytes with ample memory, and from 137 to 77 with a year's.
Old tables keep their filters until they are compacted, and no format changes.

The cache was scaled with the trace, as above, with `-look-up 100000`. One run each; the figures are bytes read for a single miss.

| like | 5 million entries | 20 million | 50 million |
| --- | --- | --- | --- |
| day 1, with the old filters | | 106 | |
| day 1 | 53 | 65 | 64 |
| a year, with 80 GiB | 76 | 75 | 78 |
| **a year, with 64 GiB** | **78** | **79** | **77** |
| a year, with about 50 GiB, where the filters barely fit | 119 | 79 | 128 |
| a year, with 8 GiB | 203,000 | | 7,100 |
| a year, with the default | 25,000 | | 17,000 |

So with 64 GiB, one miss in about 70 reads a block, on day 1 and after a year alike. In bytes that is less than day 1 was, and a fifth more than it now is, since the index blocks are not all in memory.
These traces have three levels, and a year's has five or six. By the filters' rates, the further ones add about 10 bytes.
The 203,000 is probably the scale's doing, as above: a shard of that cache is hardly larger than one filter. No scheduler was run with 64 GiB, and a year's 175,000 tables stay open only under a limit of 700,000 files, which the shipped service has.

## Bounding the trace: not built

| option | what it gains | what it costs |
| --- | --- | --- |
| Carry used entries forward, and archive the rest in the cache, behind filters | 30 days take 230 GB on each scheduler | See below. |
| Delete old entries | A true bound | An identity could get a second result, which breaks a promise. |
| Salt identities by era, and drop old eras | A true bound, and no second result | Every step runs again in each era, or aliases must be carried forward. Old ids and pinned builds could no longer be looked up. |
| Keep only a hash of an old entry's outputs | 96 bytes become about 50 | It is no bound, and adds a second kind of entry. |

Archives do not bound a scheduler either: their filters still grow by 36 GB a year, and must be in memory, or each miss reads them. With twelve archives at 1% each, 11% of misses would ask the cache, which is 4,000 calls a second at the target.
The bytes only move: the cache keeps three copies, as three schedulers do.

The risk is to the rule that matters most. Applying a result decides, with no I/O but the local disk, whether it is the first. With archives, a fact would have to carry a proof of absence, valid across the making of an archive and a change of leader.
A hit writes nothing today, so carrying forward needs a new stream of facts. And an unreadable archive would stop builds that have nothing to do with it.

Against that stands 2.8 TB a year on each scheduler, at the full target. That is one ordinary disk, so it is not worth the risk now.
What will hurt first is a new scheduler's catching up, and a backup: 2.8 TB take 37 minutes at 10 Gbit/s, and 6 hours at 1. If that matters, eras are the option to try, since they alone give a bound.

## Departed builders

The ledger kept every builder that had ever connected, and each leader looked at all of them ten times a second. A leader now removes one that has been away for 15 minutes of its term, which is when `status` already stopped listing it.
One that an admin has drained is kept until it is removed, so that it gets no work if it returns.
