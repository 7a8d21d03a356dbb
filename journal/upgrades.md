# Upgrades without a stop

**The problem.** Programs worked together only if their protocols were equal, so each release stopped the cluster, and all clients had to switch at once. In a trial node by node, 65 of 78 builds exited with 77.
Loosening that check alone would have been worse: a scheduler skipped a fact that it did not know, and its state then differed for good.

## The design

| part | rule |
| --- | --- |
| Connections | Protocols may differ by one. |
| The cluster's protocol | It is a fact in the ledger. The leader raises it once every member and connected builder has had the new one for 10 s. It reads that off the user agents of their connections. |
| Gates | A field says `(since) = 9` in its `.proto` file. `Ledger.Propose` leaves out what the cluster lacks, and what the leader itself does not know. A client's request that would lose something is refused. |
| Applying | A fact with an unknown kind or field stops the scheduler before any of its batch is applied. So does a later protocol in its store or in a checkpoint. Nothing is damaged, and the newer program goes on from there. |
| Builders | An image carries the behaviour, so two behaviours were two pools already. But an evaluator refused any behaviour but its own. It now takes the last release's and later ones. |
| `--canary` | It ties a build to the newer pool. Without it, the first builds after the switch would all rebuild everything. |

## Options

| option | why not |
| --- | --- |
| An `if` at each place that proposes, as etcd has | One forgotten `if` forks the state. It also misses fields that an old leader copies unread from a new client's request, which a new follower would then obey. |
| Stop only at an unknown kind of fact | Most changes to facts so far were new fields. |
| A command that raises the protocol | Forgotten, it leaves features off, and makes the next upgrade unsafe. One old builder gives the same hold. |
| Refuse old builders after the raise | Builders that were cut off for 10 s during the upgrade would be locked out, and their platform's builds would fail. |
| Raise the store's version with each release | A store takes it at its first write, which bars the step back. |
| Fake two versions in one program | It would share the generated messages, so no field would ever be unknown. |

**Cost.** Looking through a result with several outputs takes 2.4 µs of CPU, once when it is proposed and once on each scheduler.

## Evidence

`test/upgrade` builds a real next release from the tree, with `go build -overlay`: another protocol and behaviour, a new field in the request, and a new fact that its leaders propose four times a second without asking.
Clients of both releases build all the while. Nodes go ahead, step back, and go ahead again through crashes of leaders and a lost disk.
In the first run all 281 builds were right. The median took 0.36 s and the longest 1.7 s, on three busy cores.

With the gate taken out of `Propose`, that test fails: the old schedulers stop at the new fact.

| recorded check | result |
| --- | --- |
| Each start of a node or client draws its release, and later all nodes are new; one behaviour | Passed: 632 builds and 154 faults. The protocol rose once. |
| `chaos run --upgrade-to`, one behaviour | Passed: 518 builds and 65 faults. It ended with both releases at work. |
| The same with two behaviours | Failed, since it waits for every builder to be synced, and one of the smaller pool is not. |
| The same, with that builder let pass | 5 violations, as the pools changed places. Builds of one recipe with random steps differed, and one `--check` found no entry to differ from. No such pair shared an identity. |

That judge assumed one image. It [now allows two](judging-the-new-promises.md). The manual's script was run as written, with stand-ins for `ssh`, `sudo` and `systemctl`.

`TestMessagesChangeOnlyByAdditionAndNewFactsAreGated` compares the messages with the last release's. It has nothing to compare with until protocol 9, so `TestABreachOfTheSchemaIsFound` tries it on altered schemas.

**Limits.** Only facts are gated by construction. A later change to sealed recipes, to leases or to a cache node's files needs its own guard.
While the pools are nearly equal, one builder's restart can move new builds back to the old behaviour, and so to its results.
