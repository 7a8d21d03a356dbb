# A shorter manual, and what stayed hand-written

## The manual

It had grown from 24,000 to 33,700 words, by `wc -w`, while its sentences were made plain. Much of it was thresholds, repeated flags and test methods.

| option | verdict |
| --- | --- |
| Shorter sentences | Not tried again. That is how the manual had become hard to read. |
| Generate a reference from `--help` and the metrics | Not built. It would be as long, and the program already prints it. |
| **Keep what a user acts on, and move the rest beside its code or its decision** | Chosen. The first pass gave 17,700 words. |

The ledger's protocol, the checks' rules and the tracer's rare cases became doc comments. Thresholds went to the journal file of their decision. The table of metrics went, since each has a `HELP` line.

Following the new pages on a real cluster found three faults that no test had. The architecture's example showed an empty timeline once its steps were cached. I had cut the sentence that a new cluster's
empty disks are as they should be. And the command line spelled out a compiler's colour codes, which only the dashboard had learnt to drop.

## A new reader's review

A model that had written none of the project started from the README, followed one step from `quarry build` to its trace entry, and looked for the place of five changes.

The manual's nine points were enough to understand the path. They were not enough to find it in the code. They named packages, and left out `scheduler`, where each call arrives.
The first file past the command line spoke of receipts, which the manual never defined. Nor did it define task, attempt, pool, term, barrier, incarnation or mark. The architecture page now lists the files in order, and those words.

| change | did the table lead there? | its place |
| --- | --- | --- |
| Send another compiler flag to the cluster | Yes. | `ninja/command` |
| Add a field to a step | In part. It left out who obeys the field, and who compares it. | `recipe/seal`, `step`, `builder/execute`, `insight/explain` |
| Retry a step after another kind of fault | No. It led to `dispatcher/fleet`, which only rests the builder. | `builder/execute/attempt.go`, `dispatcher/report.go` |
| Give `why` another reason | No. | `dispatcher/waits.go`, `leader/waits.go` |
| Add a metric, or a message | No, and no page said how the protocol's code is generated. | each node's `metrics.go`; `wire` |

The table has those rows now. Some words had two senses, and one of them was renamed: the dispatcher's *backlog* and *pace*, its `queues.go` beside the package `queue`, a seal's *stamps* beside retention's, and the store's `Settle`, which sent the call `Suggest`.

These stay. *Stamp* also means giving a file the fixed times in a builder, and a file's metadata in `filetree`. *Permit* is a builder's claim on an inotify instance as well as a scheduler's right to found.
*Farm* in the code is the manual's cluster. `fleet.Employer` and `retain.Season` are not the field's words. The metrics `quarry_share_*` describe a shard, and keep their released names.

A comparison with the uncut manual brought back about two dozen facts that `--help` does not give or that a reader would not look for there. Among them are the fields of `nodes.json`, how inputs merge, `quarry cancel`, the timeline's file, and which metrics tell a slow disk from a slow link.

Reading the changes since the third version found no wrong answer, and two other faults, each confirmed before it was mended.
[Pacing](pacing.md) went by guessed paths in a first build with 64 generators or more. And a line of `.ninja_log` that ends before it starts made `quarry ninja` loop for ever.
As a check on sealing by reuse, one builder ran 145 commits whose generator edited, removed, replaced or linked its inputs. Each gave the files or the failure that the same script did on a plain copy.

## `memo.Table` or a library

The dashboard and the bucket use otter. The evaluator, the ledger and the dispatcher use `memo.Table`, which is 115 lines. Three runs each, on a machine with a load average above 1,000, so only the ratios mean anything:

| | `memo.Table` | otter 2.4 |
| --- | --- | --- |
| a hit among 40,000, on four threads, ns | 146, 93, 219 | 207, 168, 105 |
| an addition to a full table, ns | 1,026, 977, 1,049 | 4,674, 3,314, 2,448 |

I expected hits to decide, and they were level. What decided is that otter does not repeat itself. The same 300,000 requests, on one goroutine and with no background work, had between 97,877 and 98,228 hits in nine runs.
What is remembered decides what an evaluator fetches, so a simulator's seed would no longer replay. `memo.Table` stays wherever the simulator runs.

Three other caches stay, by reasoning alone. A builder's blobs and layers cannot be evicted while a step holds them. A cache node's recent chunks must admit every new chunk, which otter's policy may refuse.

## Polling

File locks, and the leader's waits for a fact that it has proposed, now wait for their event. These still poll:

| loop | why |
| --- | --- |
| `quarry up` waiting until all is ready, and `quarry cluster` waiting for a change | The condition is spread over many nodes, so the leader would have to poll in their place. |
| Revocations, and forgetting old builds | Waking at every applied batch would cost more under load than these one to ten looks a second, by reasoning. |
| A live log | It keeps builders from holding any state about readers: see [Explaining builds](insight.md#live-logs). |
| A full disk, and the size of a node's log | The kernel has no event for the first, and one for each write for the second. |

## The tests on two cores

`taskset -c 14,15 go test ./...` took 22 minutes, and 31 of processor time. Other work had the rest of those cores. Two packages failed, and neither through the product.

- `test/ninja` met Go's limit of ten minutes for a package. It needs 440 s of processor time, and with a longer limit it passed in 600 s beside `test/e2e`. The README's command now gives one.
- `TestDirectoryBombsFailAlone` waited 150 s for builds that need about 26 s of one scheduler thread, while other tests had the cores. I took that for the other work's doing, until it failed again
  in a run that had 84% of the two cores. It now bounds the scheduler's processor time by those 150 s, where it had allowed that much wall time for each of eight builds.
