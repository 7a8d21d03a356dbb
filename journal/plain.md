# A shorter manual, two reviews, and what stayed hand-written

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

These stay. *Stamp* also means giving a file the fixed times in a builder, and a file's metadata in `filetree`.
*Farm* in the code is the manual's cluster. `fleet.Employer` and `retain.Season` are not the field's words. The metrics `quarry_share_*` describe a shard, and keep their released names.

A comparison with the uncut manual brought back about two dozen facts that `--help` does not give or that a reader would not look for there. Among them are the fields of `nodes.json`, how inputs merge, `quarry cancel`, the timeline's file, and which metrics tell a slow disk from a slow link.

Reading the changes since the third version found no wrong answer, and two other faults, each confirmed before it was mended.
[Pacing](pacing.md) went by guessed paths in a first build with 64 generators or more. And a line of `.ninja_log` that ends before it starts made `quarry ninja` loop for ever.
As a check on sealing by reuse, one builder ran 145 commits whose generator edited, removed, replaced or linked its inputs. Each gave the files or the failure that the same script did on a plain copy.

## The closing review

A second model, which had also written none of the project, began at 06838d7.

**From the manual alone** it set up a cluster of separate processes, replaced a dead leader and a cache node, restored a backup, and followed one step with `timeline`, `steps` and `trace`.
Every command worked. It also built on each of the three released versions, and went straight from each to this one, under `quarry up` and from the files of `cluster init`. Old builds could be fetched, and all steps were hits.

What was unsaid is now said: that the installed program is not on the `PATH`, that a node must be able to write its own file, that a replaced node is to be revoked, and that `steps` gives a first run's times after a `--check`.
The changelog had two lists of fixes, and did not say how to tell one's version.

**A step could be followed** through the files that the architecture page lists. Of three further changes, the table led to none: what `quarry ninja` removes, how a builder notices damage, and a warning of the dashboard. It has those rows now.

**Reading the changes since 005dc80** covered the cache, the builder, the evaluator, the leader and the scheduler, and parts of sealing, the sandbox, rejoining and `quarry ninja`. It left out most of the dispatcher, the split of the replica, and all that came after 06838d7.
It found no wrong answer, and one way to lose data: `quarry ninja` deleted a file that the user had saved inside a directory which an edge declares as its output, in a separate build directory. The third version had kept it.
Of 384 mixes of an edge, a layout, a place for the file and an event, each run beside ninja, 12 lost the file, all with such a directory. It is now moved aside and put back, and none does.

| looked for | found |
| --- | --- |
| Dead code, by `deadcode` and by names that occur once | One method, which only its test called. It is gone. |
| Runs of six lines that repeat | In the product, only imports, constants and the set-up of commands. |
| Files over 500 lines | None. The product's longest has 383. |
| Words in two senses | *Mark* named eight things outside the cache, and *permit* two. Each has its own name now. High-water marks, fanotify's marks and the plain English word stay. |
| Checks that had lapsed | The test of an inotify overflow had moved to fanotify with the opens. Both queues have one again. |

## What went since f08a7e6, and what came

The product is `cmd` and `internal`, without tests, their helpers and generated code. A constant counts if its value is written with a number or a duration, so sizes and codes count as well as thresholds.

| | f08a7e6 | 005dc80 | b313a80 |
| --- | --- | --- | --- |
| lines of the product | 57,938 | 73,979 | 77,792 |
| lines of tests and tools | 34,995 | 43,316 | 46,407 |
| packages | 79 | 95 | 100 |
| constants | 674 | 878 | 934 |
| methods of `Replica` | 99 | 96 | 37 |
| methods of `Dispatcher` | 94 | 108 | 75 |
| fields and methods of the evaluator's graph | 38 and 60 | 22 and 118 | 22 and 123 |
| methods of `quarry ninja`'s build | 47 | 157 | 195 |
| words of the manual | 23,900 | 33,900 | 19,000 |

By git's count, 14,825 lines of the product went and 34,679 came. Of the constants' names, 79 went, some only to be renamed, and 308 came. So the replica and the dispatcher are smaller, the graph and ninja's build have more methods, and the whole is a third larger.

| went | with | in its place |
| --- | --- | --- |
| Affinities by name, and warm builders for each name | `maxAffinities`, `crowdPerCore`, `maxWarmNames`, `warmWait` | [One estimate](one-estimate.md), which is larger than both |
| Holding back a large build's wants, and later following other builds | | [Every build states all its wants](stating-wants.md) |
| Timeouts after which an empty witness counted | `witnessPatience`, `blankPatience` | [A leader's ticket](old-disks.md), and [permits](founding.md) |
| Timeouts after which a silent cache node's blob was missing | `DoubtTime`, `briefDoubt`, `longSilence` | [Proof, or a tentative rerun](cache-silence.md) |
| A builder's slow search for rot | `ScrubBytesPerSecond` | [Verifying what a step opened](verifying-inputs.md) |
| Searching scripts for signs that they are not hermetic | lists of names and patterns | [Only understood commands leave](ninja.md), and the others are observed |
| Polling for locks, images, turns and applied facts | `imagePoll`, `rulePoll`, `turnPoll`, `localLockPoll`, `appliedInterval`, `pollInterval` | Waits for the event |
| A cache node's own table of recent chunks | `maxRecentBytes` | otter |
| The simulator's copy of the leader's decisions | | `leader`, which both run. The simulator still grew, from 4,086 lines to 4,667. |

Much came with nothing going: evaluation on every scheduler, handing over for a bad link, relays, builders' health, pacing, fetching ahead, referrals of popular chunks, collecting a bucket, and telling ninja's leftovers from sources.
The last is the hardest code to follow. It is one type of 195 methods, and it is where the lost file was.

## `memo.Table` or a library

The dashboard, the bucket and a cache node's popular chunks use otter. The evaluator, the ledger and the dispatcher use `memo.Table`, which is 115 lines. Three runs each, on a machine with a load average above 1,000, so only the ratios mean anything:

| | `memo.Table` | otter 2.4 |
| --- | --- | --- |
| a hit among 40,000, on four threads, ns | 146, 93, 219 | 207, 168, 105 |
| an addition to a full table, ns | 1,026, 977, 1,049 | 4,674, 3,314, 2,448 |

I expected hits to decide, and they were level. What decided is that otter does not repeat itself. The same 300,000 requests, on one goroutine and with no background work, had between 97,877 and 98,228 hits in nine runs.
What is remembered decides what an evaluator fetches, so a simulator's seed would no longer replay. `memo.Table` stays wherever the simulator runs.

Two other caches stay, by reasoning alone: a builder's blobs and its layers cannot be evicted while a step holds them.

## Polling

File locks, and the leader's waits for a fact that it has proposed, now wait for their event. These still poll:

| loop | why |
| --- | --- |
| `quarry up` waiting until all is ready, and `quarry cluster` waiting for a change | The condition is spread over many nodes, so the leader would have to poll in their place. |
| Revocations, and forgetting old builds | Waking at every applied batch would cost more under load than these one to ten looks a second, by reasoning. |
| A live log | It keeps builders from holding any state about readers: see [Explaining builds](insight.md#live-logs). |
| The end of one of the tracer's threads, and joining the machine's one watch on the system image | The kernel has no event for the first. The second is a few retries of a race between two builders. |
| A full disk, and the size of a node's log | The kernel has no event for the first, and one for each write for the second. |

## The tests on two cores

`taskset -c 14,15 go test ./...` took 22 minutes, and 31 of processor time. Other work had the rest of those cores. Two packages failed, and neither through the product.

- `test/ninja` met Go's limit of ten minutes for a package. It needs 440 s of processor time, and with a longer limit it passed in 600 s beside `test/e2e`. The README's command now gives one.
- `TestDirectoryBombsFailAlone` waited 150 s for builds that need about 26 s of one scheduler thread, while other tests had the cores. I took that for the other work's doing, until it failed again
  in a run that had 84% of the two cores. It now bounds the scheduler's processor time by those 150 s, where it had allowed that much wall time for each of eight builds.

## The builder's words

The older files of this journal use the words on the left.

| was | is | why |
| --- | --- | --- |
| a sandbox's *cell* | jail | A cell is a part of the farm. |
| a step's *witness* | sentinel | A witness is a cache node. |
| habit | read set | It is the field's word. The name in a sample stays `/habit`, for 0.9's sake. |
| attic | stash | |
| inquest | traced rerun | |
| hearsay | unconfirmed | |
| untold; misled | hides its limit; `sysinfo` failed | |
| vigil; peephole; slumber; crowd | stall detector; sleep probe; idle spans; the steps' memory | |
