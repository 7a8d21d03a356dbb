# Replication and repair in the cache

**Problem.** Two synced copies before anything is confirmed, no wait for a bad node, and promise 1 with stand-ins.

## One state machine for writes, presence and reads

All three walk a blob's line of nodes, and differ only in how many places they fill and how many yeses they need
(`internal/cache/quorum`). A slow node is still asked but holds no place, so hedging, standing in and clearing a suspect
are one rule. A large blob is read as one round for each chunk, not as a stream: failing over in the middle then needs no
code of its own. [cache-congestion.md](cache-congestion.md) says when a node counts as slow.

A miss needs care. "All but one said no" is wrong within the promise: one node is wiped, the third copy never
arrived, and the holder is slow. The first answer gave the last node 5 s, and later 0.5 s after a long silence, since one simulated storm spent
over two minutes on 5 s after 5 s. Both were wrong: [cache-silence.md](cache-silence.md) has the rule that replaced them.

## Marks

A mark says that a tree and all below it are durable. For the period in which it was set ([retention.md](retention.md)), that is a
fact about the cluster, so repair may copy it and a crash may forget it. [cache-marks.md](cache-marks.md) says who may set one.

## A wiped stand-in

"Synced when it holds all that it owns" breaks promise 1 with more than three nodes. A stand-in owns nothing of the blob,
so it would be synced at once while one copy is left. Waiting until all peers have caught up with one another was
rejected: one full owner would block it for ever. On its first scan a node counts the holders of what it does not own,
and takes what has fewer than two.

## Mistakes

- Repair first read through an ordinary client of the other nodes. That client stops at "all but one synced node said
  no", which for two peers skips a slow sole holder, the very case that repair is for. Found by rereading; peers now
  have a client that waits for the last node.
- The test with a paused node took 5.8 s where the dead and full ones took about 1 s. gRPC's `Close` waits up to 5 s to
  write its farewell, which every command would have paid on exit. Connections now close in the background.

## Figures

These are from when a write went to all three owners. [transport-speed.md](transport-speed.md) has the later ones.

Three nodes and their clients in one process, over TLS, on one real disk. The machine's 32 cores had a load average
between 20 and 94, so these are upper bounds. Files are 2 KB, 20 to a directory.

| | |
| --- | --- |
| one small blob: all healthy; one node paused | 1.8 ms; 2.2 ms |
| 40,000 files, five edited | 7.8 ms |
| 40,000 files, cold: upload; fetch | 456 ms; 215 ms |
| one blob of 256 MiB: upload; copy | 162 MB/s; 248 MB/s |
| 200 cold clients with the same 40,000 files | 13 s; 56 s of CPU in a profiled run |

Those 200 clients sent 1,348 MB, where one alone sends 259 MB, so about 5 times as much and not 200. Each asks about a
batch just before it sends it, and takes the batches in random order. In the profile, the clients' own walk of the tree
is 28%, the nodes' answers to "do you have it?" 15%, and their writes 7%.
