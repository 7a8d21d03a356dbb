# Retention and collection

**Problem.** Disks must not fill, and nothing that a build needed may go for the retention time after it ends. A hit writes nothing,
clocks jump, and a warm build of 40,000 steps takes 0.14 s, so it cannot tell the cache of 80,000 blobs.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Expiry by each node's wall clock | One jump deletes everything. |
| Mark and sweep from the builds in the ledger | It evaluates days of builds, and a hit during the sweep still needs a barrier. |
| Stamps written after the build, off its path | A failover between the two loses them, and the hit's bytes may be going at that moment. |
| **Logical periods, stamps before use, and a horizon that builds hold back** | Chosen. |

Holding the horizon at a build's *acceptance* is what makes it cheap: a stamp never has to be renewed, however long the build runs.
The price is that one very long build delays all collection.

## Decisions within it

- **Time is counted in ticks, and recorded every minute.** A leader that had to last a whole period would never end one in a cluster
  that is restarted daily. The retention is in the ledger too, or a scheduler that joined without the setting would shorten it.
- **The evaluator vouches for trees, and uploads do not.** The first idea was that a mark proves stamps on all below it. But a generator's
  recipe names its inputs, which the builder never sends. So a mark only spares bytes, within its period, and the evaluator walks every tree
  once a period. What is below a mark is still there, since the build that led to the mark holds the horizon.
- **A stamp is a record in a pack,** 52 bytes, in the same sync as writes. A pack goes only when all its stamps are dead, so no stamp is ever
  copied. A period in the pack's name would be free, but repair would then renew all that it copied.
- **The index's log is cut from the front.** A new stamp moves a blob to the end, so the dead gather there, peers' positions stay valid,
  and nothing is rebuilt under the lock. An entry is still 64 bytes.
- **A census counts only copies with as late a stamp.** Otherwise a wiped stand-in sees two holders, one of which is about to collect.
- **A lost log reruns nothing.** A rerun need not print the same, and an unreproducible step would fail for it.

## Mistakes

- The evaluator first demanded receipts of the present period or the last. 16 of 3,900 collecting storms then did not end in two minutes:
  with one cache node dead and another unsynced, a miss takes 5 s, which was several periods. Its own build holds the horizon, so any receipt
  since the acceptance will do. That cured 14. The other two made progress, but paid for the same miss four or five times on each level
  of the graph. A miss now goes straight to retention, which finds all lost hits at once. The same 3,900 pass.
- Each build of a crowd would have walked all its blobs at the start of a period. Large ones now take turns.
- A node that was cut from all other nodes, but not from a client, went on giving receipts of its last period. The ledger refused them, and the client wrote to the same node again.
  A writer now passes over a node that is two periods behind another. Having the node refuse after some silence would need a timeout, and a rule for whose word counts.
  The writer goes by each node's last answer. With the highest ever heard, a running builder could store nothing after every disk was lost and the periods began again.

## Figures

On 32 cores with a load average of 30 to 50, so differences under a third mean nothing. Evaluator times are two runs, in ms.

| 40,000 steps | before retention | period 0 | a later period | the first build of a period |
| --- | --- | --- | --- | --- |
| `BenchmarkAllHits` | 18, 18 | 17, 14 | 19, 15 | 337 to 410 |
| `BenchmarkOneEdit` | 82, 79 | 87, 99 | 80, 96 | |
| `BenchmarkWorkspace`, 30,000 steps, an edit | 260, 273 | 262, 258 | 252, 251 | |
| `load listed`, no change, s | | 0.14, 0.14 | 0.16, 0.19 | |
| `load listed`, one file changed, s | | 0.28, 0.26 | 0.32, 0.25 | 0.69, once, with periods of 10 s |

Period 0 retains nothing, since no stamp is earlier. So a benchmark on a new cluster does not show this cost. To see it, run the cluster
with `--retention 5s` for a moment, and resume it with `7d`.

## Known limits

- A new leader walks everything again. Followers could learn what is retained from the builds that they rehearse.
- A builder's receipts must be of the last two periods, so with a retention of seconds, an upload that is always slower than that never counts, and [its build fails](bugs/outdated-receipts.md).

## A soak of 30 minutes

`chaos soak` with a retention of 1 minute, on a binary from before the last changes above. The check of its 4,788 builds found no violation. MB on disk / MB resident.

| minutes | builds | the leader | a follower | a cache node | a builder |
| --- | --- | --- | --- | --- | --- |
| 10 | 1,287 | 5.1 / 134 | 5.1 / 113 | 42 / 111 | 60 / 114 |
| 20 | 2,611 | 10.4 / 166 | 10.4 / 127 | 47 / 136 | 56 / 129 |
| 30 | 3,998 | 16.0 / 190 | 15.9 / 137 | 28 / 126 | 57 / 112 |

Cache nodes and builders are level. Schedulers are not: this load never filled the first memtable, the Raft log or the library, so their bounds were not seen to hold.

## What takes room

| | is bounded by |
| --- | --- |
| A cache node's blobs | What builds needed in the last 9/7 of the retention time. Small blobs share files, each of which is rewritten once a quarter of it is unused. |
| Finished builds and their keys | 8/7 of the retention time. |
| A scheduler's Raft log | About 32 MiB, once the followers have it. |
| A builder's local cache | Its `cache_bytes`, and an eighth more. |
| A node's log under `quarry up` | 16 MiB. It then replaces `NAME.log.1`. Other nodes log to standard error. |
| The trace, its index of observations, and conflicts | Nothing. They are kept for ever. |

The runbook's sizes follow from these, from a trace entry's 113 to 142 bytes doubled for compaction, and from cache nodes of 2 cores that took 65 MB/s of writes each, with 3, 6 and 12 nodes.
