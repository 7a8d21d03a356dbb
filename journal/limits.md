# Limits, trust and full disks on real clusters

Figures come from a 32-core machine whose load average was between 140 and 300, unless a section says otherwise, so times are upper bounds.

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

## Generators that branch

**Problem.** Generators that branch into distinct recipes were stopped only by the limit of 100,000 recipes, so about as many
steps ran first. Two branches 32 deep failed by name after 126 s and 100,054 steps, with 704 MiB in the leader.

I suspected a slow path, at 800 steps a second. It was the machine: from here on the load average was between 4 and 60, and the
same kind of tree ran at 1,200 to 2,700 steps a second, against 4,700 for plain steps. The fault was the number of steps.
The order was breadth first: a generator is not on the path of those that it generates, so all levels had the same estimate.

| option | |
| --- | --- |
| Lower the limit on recipes | No. It was too low already: 40,000 chains of three generators are 120,000 recipes. It is now 200,000. |
| Depth first at every level | Not built. It would put a slow, shallow generator of a real build behind thousands of quick ones. |
| **Depth first past the third level** | Ends an endless tree after about slots times depth steps. It does nothing for a tree that stops at 32. |
| **Few recipes may lie deep** | 10,000 past level 16. A full binary tree passes 200,000 at level 17, so none is refused by this alone. The price: about 600 distinct chains of 32 are the most. |
| **Count generators when they are needed** | For wide trees. With only the two above, 100 branches took 32 s: the build was held back as a crowd, and did not open the deep recipes. |

On `quarry up`, with 4 builders of 8 slots:

| branches, levels | before | after |
| --- | --- | --- |
| 2, endless | 28.5 s | 4.0 s |
| 10, endless | | 5.2 s |
| 100, endless | | 3.8 s |
| 2, 32 | 126 s, on the busier machine | 7.0 s |
| 2, 12: 8,191 steps | | succeeds in 4.1 s |
| 40,000 chains of 3 | past the limit | succeeds in 45 s |

A finite tree that is narrow and under 17 deep, such as 4 branches and 12 levels, still runs about 200,000 steps before it fails.
With a small `memory_bytes`, a wide tree is held back before its generators are counted, and fails later.

## Each limit under a memory cap

`prlimit --data` gave the client 2 GiB and each node 3 GiB. Memory is the client's peak.

| | before | after |
| --- | --- | --- |
| 4,000,001 steps, in 219 MB | 1.7 s, 987 MiB | 0.3 s, 240 MiB |
| 2,000,001 steps | 3.0 s, 802 MiB, by the scheduler | 0.3 s, 135 MiB, by the client |
| 30,000,000 arguments in one step | **the client died** | 0.3 s, 173 MiB |
| 11 generated recipes of 100 MiB | **all four builders died** | 4.1 s, by the scheduler's memory for one build |
| outputs of over 128 MiB when sealed | 8.1 s | 2.5 s, 914 MiB |
| a build's list of outputs, over 100 MiB | 14.8 s | 4.0 s, 681 MiB |

A recipe could hold twice the steps that a build could open. There is now one limit, which a scan checks without allocating.
Files of under 12 MB skip the scan, so sealing 40,000 steps still takes 35 ms. Sealing 500,000 went from 0.34 s to 0.47 s.
The stored format still allows 4,000,000 steps, so old recipes open.
Counting in the parser could not do this: each of its 16 shares builds drafts before the sum is known.

The builders died because each sealed several large recipes at once, and then took over the steps of the last to die. Large
recipes now take turns, and those of over 64 MiB are not remembered. The last two rows read one file again for each output that offered it.

These were already named, and killed nothing:

| | time |
| --- | --- |
| a recipe file of 1,025 MiB, submitted and generated | under 0.1 s, and 0.2 s |
| a source of 65 GiB, and an output of 65 GiB (stopped by the step's disk limit) | under 0.1 s |
| a step of 129 MiB | 1.5 s, 807 MiB |
| two recipes of 1,000,001 steps or more in one build | 2.6 s |
| a step that prints 3 GiB, and fails | 12 s |
| a step's list of 380,000 outputs, over 100 MiB | 26 s, with making the files |
| a directory of 500,000 names, over 128 MiB | 36 s, with making the files |

A recipe within the limits still takes several times its size to seal: 776 MiB for 2,000,000 steps in 109 MB. No setting bounds that.

## A full disk at a scheduler's start and stop

The ledger waited for space only while it ran. At a stop, the waiting write was given its error, and Pebble panics on that,
possibly in a goroutine of its own. It now always waits, and the process's own 3 s bound on stopping ends it. The tests
give a node a tmpfs in a mount namespace of its own. They stand in for a hung disk too, since the write blocks; a sync
that hangs in the kernel has not been tried.

## False marks

A node cannot verify a mark alone: with more than three nodes it holds only some of a tree. Marks signed by the leader
would need the leader to walk each uploaded tree. Neither was built. The client restores the sources and submits again, which
costs the honest path nothing and the victim about 35 s. A detached or keyed build still fails once.

Cures were weighed again, and none is cheap:

| | |
| --- | --- |
| A user's marks count only for that user | Only users upload sources, so no builder or scheduler ever marks them, and each user's first upload asks about every file. Five edits in 40,000 files take 46 ms without marks and 10 ms with them (one process, load average 35). A mark on disk and in repair would also need its owner. |
| `--detach` and `--key` trust no mark | The same cost, on every such build. |
| The leader walks each accepted build's new trees, and only it and builders mark | Sound, and off the client's path. But the leader repeats the questions of every upload, and marks lag just when many clients arrive. Not built or measured; it is the one to try. |

## Small writes in transit

gRPC has read a whole message before any interceptor runs, so the bound is in its hook for headers. A count alone would
have to be either too low for a thousand builders' tiny writes or too high for batches of 4 MiB. So a write of over 128 KiB
announces its size. A client that lies is bounded only by 8,192 writes of 8 MiB.

## Answers that wait to be sent

gRPC queues a unary answer and lets the handler return, so neither a count of handlers nor the call's context says when the bytes
have left. Its buffers do: the answer's last two bytes come from a pool of their own, whose `Put` gives the room back. From its
source, gRPC does not free what it was sending when a connection dies, so each connection has an account that is closed then.
I missed a second such case, and the test found it by coming up one read short: an answer that is queued just after its call's
cancellation is dropped unfreed. Its room now comes back at once.

| | |
| --- | --- |
| One semaphore | Not built. A single paused reader takes all of it until the keep-alive drops it. |
| A fixed amount for each connection | Not built. Enough to fill a window, times 1,000 builders, is no bound. |
| Refuse, as for writes | Not built. A refusal makes the node a suspect, and a waiting read holds little. |
| **A connection may hold a sixteenth of what is still free** | A lone reader gets 60 MiB, above its window of 32. Each stalled one gets less than the last. |

One cache process, and 60 reader processes that each ask for 128 MiB in blobs of 64 KiB and stop themselves. The load average was about 50.

| | before | after |
| --- | --- | --- |
| the node's peak while they are stopped; once they go on | 9.3 GiB; 13.4 GiB | 2.2 GiB; 2.2 GiB |
| another reader's 128 MiB, median of five: alone; beside them | 190 ms; 195 ms | 196 ms; 227 ms |
| one blob, alone | 677 µs | 674 µs |

All 60 then finished. The peak is about twice the room, as Go's collector allows. Enough readers that stall at once do take
all of it, by arithmetic 55 greedy ones in turn or 256 with one batch each. Reads above 32 KiB then wait, until the keep-alive drops
the stopped ones after 10 s. Chunks that answers share are counted for each.

## The bounds of a cache node and of sealing

A message is at most 8 MiB. While 1 GiB of small writes is on its way in, further ones are turned away, and sent again.
A node holds about 1 GiB of answers that readers have yet to take, and one connection gets a sixteenth of what is left of that. Further reads of over 32 KiB wait.

A builder seals only one recipe of over 16 MiB for every four cores at a time, and only one of over 64 MiB.
