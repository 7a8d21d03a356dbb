# Limits, trust and full disks on real clusters

All figures come from a 32-core machine whose load average was between 140 and 300, so times are upper bounds.

## A scheduler's memory

**Problem.** The budgets were constants, 2 GiB for the library and 4 GiB for builds. The oldest large build was never
held back, so on a small machine one recipe could still kill each leader in turn. And memory was counted after a turn of
4,096 steps, each of which could be a merge of 4,000,000 entries.

One setting now gives Go's limit, a sixth of it to the library and a third to builds. No build may pass that third.

| for merges | |
| --- | --- |
| Lower the limit on one merge | Not built. It refuses real trees, and 4,096 small merges are as bad as a large one. |
| Remember equal subtrees within a merge | Not built. It defeats doubling, but not trees whose pairs of subtrees all differ. |
| **Try small, then ask for memory** | A merge gets 131,072 entries. If that fails the turn ends, and it asks for four times as much. A turn also ends after 4 MiB of merged listings. |

I expected the deep bomb, two trees of 2^60 files, to be the hard one. It failed by name in 1.3 s and 193 MiB. The slow
one was 4,000 merges of 2^13 files: each walked its whole tree, missed the same two leaves, and was set aside until the
agenda was empty. Eight such builds had not ended after 45 s. A fetch now comes after 131,072 misses, and the eight fail in
3.5 s, with a peak of 622 MiB under a setting of 768 MiB.

`-o` counted entries level by level as it wrote them, and was still making directories of a 2^60 tree after 45 s. The client
now counts first, with a multiplicity for each distinct directory. That costs a second fetch of the listings.

| by hand | time | peak memory |
| --- | --- | --- |
| a recipe of 4,000,001 steps is refused | 12 s | client 3,944 MiB |
| a build of 2,000,001 steps fails by name | 16 s | client 2,364 MiB, scheduler 579 MiB |
| three builds of 500,000 commands, each to its first failed step | 9 s each to submit | scheduler 1,944 MiB |
| a source of 5 GB goes to three caches | 53 s | client 174 MiB, cache 174 MiB |
| `-o` and `cat` of it, at once | 19 s and 26 s | 96 MiB |

A first upload of that source, beside all the other trials, was stopped unfinished after 100 s.

The client's memory for the largest recipes is not bounded by any setting. Generators that branch into distinct recipes
are stopped only by the limit of 100,000 recipes, so about as many steps run first: two branches 32 deep
failed by name after 126 s and 100,054 steps, with 704 MiB in the leader.

## A full disk at a scheduler's start and stop

The ledger waited for space only while it ran. At a stop, the waiting write was given its error, and Pebble panics on that,
possibly in a goroutine of its own. It now always waits, and the process's own 3 s bound on stopping ends it. The tests
give a node a tmpfs in a mount namespace of its own. They stand in for a hung disk too, since the write blocks; a sync
that hangs in the kernel has not been tried.

## False marks

A node cannot verify a mark alone: with more than three nodes it holds only some of a tree. Marks signed by the leader
would need the leader to walk each uploaded tree. Neither was built. The client restores the sources and submits again, which
costs the honest path nothing and the victim about 35 s. A detached or keyed build still fails once.

## Small writes in transit

gRPC has read a whole message before any interceptor runs, so the bound is in its hook for headers. A count alone would
have to be either too low for a thousand builders' tiny writes or too high for batches of 4 MiB. So a write of over 128 KiB
announces its size. A client that lies is bounded only by 8,192 writes of 8 MiB.
