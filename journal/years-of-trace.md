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

**The target is missed.** After a year a miss should read no more than on day 1, which is nothing. It reads a few blocks in each level, which grows only with the logarithm of the trace. Reading nothing takes 10 bits of memory for each entry, wherever the entries are.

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
