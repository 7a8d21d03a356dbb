# Where the farm's past is kept

**Outcome.** The ledger keeps pages of sums, which are merged as they age: see [Pages in the ledger](#pages-in-the-ledger). The first part of this entry is about the leader's memory, which held them until 0.9.

The dashboard showed only the present moment. After a busy hour nobody could see how full the farm had been, who had filled it, or which steps were slow or flaky.

| option | what it costs |
| --- | --- |
| The dashboard's own process samples | It sees nothing from before it was started, and people start it after the trouble. |
| Facts in the ledger | 86,400 commits a day for samples. Trace entries hold no names or users, so every entry would grow too. |
| Blobs in the cache, named by a fact every five minutes | It would outlast a leader, at the price of a stored format, retention and backups for a convenience. |
| The leader's memory | A new leader begins afresh, and the page says so. |

We took the last. Prometheus keeps the load for longer. A day is 288 periods, each with at most 600 names of steps.
Names are cut by rank within a period, so a count can be too low when over 200 different steps fail in five minutes. Slot time is sampled each second, so it is right only on average.
The cost on the leader's loop is one pass over the builds each second. It was not measured.

Builds share runs, and the first draft counted one failure once for each build that waited for it. A run is now known by its step and the microseconds that its builder reported.

An old link answered 403 after a restart, because the secret is in the path. Keeping the secret in a file would have made a leak last for ever. The 403 page now asks for the new address, and goes on to the same page.

## Pages in the ledger

A change of leader wiped all usage, so nobody could tell whether the farm had been short of builders yesterday. The history had to outlast leaders for the retention time, cost the loops nothing for each step, and stay bounded at 40 builds a second, which is 24 million in a week.

| option | outcome |
| --- | --- |
| A summary in each build's record, summed when somebody asks | Rejected. A question would read 24 million records, and `--retain` forgets builds early. |
| Rows by hour and user, label or step, which the ledger adds to | Rejected. A label for each commit makes a row for each build, and every rule of adding and cutting would be a rule of the ledger for ever. |
| Blobs in the cache, named by facts | Rejected. They need stamps, and a full cache would stop the history just when it is wanted. |
| Fixed tiers of a minute, an hour and a day | The first sketch. One rule does the same with less code. |
| **Bounded pages that the leader writes and the ledger only keeps** | Chosen. |

The leader closes a page each second, or each minute on an idle farm. It merges two neighbours once together they are no longer than a twelfth of their age. So a week has about 200 pages, and yesterday's chart has a point for about five minutes. Pages age by the ledger's stopwatch, and questions go by the clock, so a wrong date misplaces figures and deletes none.

With 1,500 users and every table full, a week took 224 pages and 42 MB. A question about all of it took 0.8 s on a busy machine (`go test -bench Week ./internal/insight/usage`). The leader holds the pages encoded, and so answers without the disk, and also during an upgrade from 0.9, when the ledger cannot take them.

**Each build counts once.** A leader may die between a build's end and the page that counts it. So the ledger lists finished builds until a fact says that a page has them. The next leader evaluates those that are left, one at a time, and takes their runs from the trace. Samples of the last second are lost, but a question closes the open page first, so nothing that was told is.

**Flaky steps.** The first idea was to store failed identities, and look them up in the trace when somebody asks. That misses workspace steps, and so every translated test: their entries have other ids than their failures. Instead an owner sends the id by which each run was wanted, and the leader remembers the last 20,000 that failed. The trace is asked only about a failure, which finds a step that passed first and failed under `--check`.

**A build that outlives its owner.** Its new owner has no spans of the steps that ended before, so a step that had been retried was never called flaky. Evaluating every such build again would keep the leader busy for long after a failover. So the owner, which has the entries of a build that succeeded, asks for that only if one of them has failed attempts and no span. Such a run has no timings to be known by, so it is known by its entry, or a run that another build shared would count twice.

**What is not there.** Stored bytes are known by user and not by label, since cache nodes count them, and know no builds. Slot time is still sampled: exact sums would be work for each step in a cell.

## Comparing builds

`compare` is the client's work, on two lists of steps. Those had one line for each identity, so a step would have seemed to be added when it only stopped being another's twin. The leader now sends every name if it is asked to. A workspace step that failed in one build has two ids, for the reason above, so it is compared as `why` does it, by what the run that passed looked at.

## Finding a build

A search by label read the record of every build. The list in memory now has a Bloom filter of 16 bytes for each build, of its labels, commit, recipe file and target. Among a week of 235,000 builds, the oldest commit is found in 1 ms. Making that list takes 1.3 s on a busy machine (`go test -bench Week ./internal/scheduler/catalog`), so it is now kept for as long as people ask.

The client asks git for the commit while it hashes the sources. A recipe of `init --no-git` promises that nothing of git's is uploaded, so it sends none.
