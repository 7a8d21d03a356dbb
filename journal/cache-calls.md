# What a step costs the cache nodes

**Problem.** On 1,000 builders and 32 cache nodes, the cache machines were three quarters busy at 20,000 steps a second, and a fifth busy with no builds at all.
I expected to find syncs. But the profiles showed a cache process using a quarter of a core while its machine used two. The rest was the machines' tunnels, which cost by the packet.
So the thing to count is calls, and a node now exports them by method and caller.

## Counts

32 cache nodes and 100 builders on 16 cores, with data in memory: `load day --steps 4000 --builds 80 --time-scale 0.25 --output-scale 0.2 --source-scale 0.1 --package-scale 0.1 --seed 5`.
Each builder gets as many steps of a rebuild as on the large farm. One run each, of 19,995 steps. The cores were overloaded in both, so the waits mean nothing.

| for each step | before | after | what changed |
| --- | --- | --- | --- |
| builders asking `Has` | 10.97 | 1.54 | A builder's probe asked every node each second, and ten times as often once answers were slow. It now asks the two that answered last time, and two more each 30 ms. Up to four output files go unasked. |
| peers asking `List` | 22.28 | 4.47 | Every node polled every other five times a second. The pause is now 30 ms for each peer, from 0.2 to 1 s. |
| builders reading | 6.10 | 5.12 | Of a blob's two first owners, a read takes the one that it is asking anyway. |
| peers reading third copies | 1.43 | 1.22 | Both of the last two. |
| builders writing | 2.31 | 2.30 | Two copies. |
| schedulers' probes | 2.16 | 1.99 | |
| all calls | 46.6 | 17.9 | |
| syncs | 3.63 | 3.44 | |
| system calls that read; that write | 228; 109 | 101; 51 | |
| cache nodes' CPU, ms | 22.4 | 11.7 | Mostly the waking of idle processes: 32 idle nodes still take 0.9 core, with 20 context switches for each call. |

Probes and polls come by the second, not by the step, and this run made only 230 steps a second. By arithmetic, 1,000 builders made 32,000 probes a second, or up to 320,000 under load, and now make 2,000.
Without probes, each of the 32,000 connections would have had a TCP probe every 2 s and a ping every 5 s, so those to cache nodes are now checked every 20 s. A call that meets a dead one goes to another node anyway.
The price is that a paused client keeps its share of a node's slots for 25 s, and that a third copy can take 2 s among 32 nodes.

On three nodes a trivial step costs one read, two writes and 0.35 ms of the cache's CPU, a tenth of the whole. The largest part that could go is opening a pack for each read, at 12% of that. It stays, since it is how a deleted pack is noticed.

| not built | why |
| --- | --- |
| A builder reads all through one node, which keeps what is common | It would make about three calls of five, but a step's own source would cross the network twice. |
| A peer lists only what the asker owns | It saves bytes and look-ups, not calls, and both would have to agree on the plan. |

## A generator's recipe

A configure step seals 629 pages, of which one to nine are new. Its upload asked twice for marks, which only clients ever suggest, and listed what was below each page, which encodes the page again.
A step's upload now asks for no marks, and stops descending once it has found all of its bundle. On 16 nodes, finding what to send took 4.8 to 25 ms, and now takes 0.2 ms, with two round trips fewer.

## One file for every builder

A blob is read from its first two owners, however large the cluster. Now an owner that has sent one chunk 16 times within a second refers further readers on. Each picks a node at random, which fetches the chunk once for all who come.
If that node does not deliver, the reader goes back, so only an owner ever says no.

| 300 readers of 5 MiB from 16 nodes, in one process; two runs | the busiest node sends, MiB | all send | time, s |
| --- | --- | --- | --- |
| owners alone | 1,260; 1,284 | 2,786; 3,084 | 0.85; 0.82 |
| with referrals | 301; 287 | 2,534; 2,464 | 0.85; 0.91 |

One process has no link to fill, so this shows the spread and no gain in time. The readers wanted 1,500 MiB: the rest is their asking a second node while the first is busy.

## A rebuild's outputs

Small writes passed large ones ([cache-bulk.md](cache-bulk.md)), but shared a commit with any number of other small ones. The outputs of a build that holds 1,024 slots or more now queue as bulk does, ahead of repair.
In the same model of a disk, with 2,048 outputs of 32 KiB added, a small write's longest wait fell from 570 ms to 58 ms. Reads have no such order: they wait for processors and links, not for a queue of ours.
