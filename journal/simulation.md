# Simulating the cluster

## The problem

The evaluator, the dispatcher, the ledger and the cache each had tests against stand-ins for the others. The promises rest
on how they meet: a receipt, an incarnation and a log entry, in some order, with a crash in between. Real processes reach
few such orders, and repeat none.

## Choices

**Cores, with mirrored glue.** The other way was to run the real nodes under `testing/synctest`. That fakes time, but not the
order of goroutines, so a seed would not replay. It was not tried. The price of the mirror is that it can drift, and that
bugs in the real glue are left to the other proofs.

**Shared routing.** The mirror of the term's loop repeated its decisions too: who hears of each outcome and effect. Those are
now `internal/scheduler/routing`, which both run. The simulator keeps only its own loop, streams and clock.

**Widening.** `quorum.Round.Widen` was never called. The real 4 s would not have mattered, since a simulated call fails at 3 s,
so rounds widen at 0.5 s: 8,471 times in 1,000 storms. A scenario with three of five nodes silent fails without it.

**Coroutines for blocking code.** `evaluator.Build` blocks on its `World`, so it runs in `iter.Pull`, and so do uploads,
jobs and repair. The mirrors therefore read like the originals. A cancelled context is a panic that unwinds the coroutine.

**Real Pebble and real packs, on a crashable memory file system.** A model of the disk would not show a skipped fsync. Three
things in them do not follow from a seed, and were designed around from reading the source:

- `CrashClone` with a share of unsynced blocks draws in map order. So power loss drops all that is unsynced, and a kill none.
  Torn writes are left to the stores' own tests.
- The number of files in a checkpoint depends on Pebble's background flush. So chunks travel with no delay and no draw.
- Raft's election timer is unseeded, but the replica already keeps its own.

One risk remains: a memtable's size depends on random skiplist heights, so a run that filled one could sync at another point.
4,000 seeds, each run twice, showed no difference.

**A fuse, for crashes inside an event.** Events are atomic, which hides "sent, then crashed before the sync". A fuse takes the
disk's image at a machine's nth message, and mutes the rest of the event. Counting n upwards also gives "at each point".

**Check where the state changes.** Counting the copies of every promised blob after each of thousands of events would cost
more than the run. Copies fall only when a disk changes or a lost node becomes synced, so those events and new promises are
the ones checked. To see a dead node's disk, its store is opened at the crash and kept for the restart.

**The invariant, from outside.** The dispatcher shows running and queued steps, but not parked or reserved ones. Rather than add
a hook, the check excuses a wait that could be one of those. A waiter that is dropped while the count of running steps stays
wrong passes it, and is caught two simulated minutes later by promise 4.

## Speed

The first version took 64 ms of processor time a seed. 79% of its allocation was the ledger's hot table: 8 MiB of pointers
at each start of a scheduler, which every collection then scanned. The table now starts at 4,096 slots. With that (and one
more kind of fault) a seed takes 51 ms, and 34 ms with `GOGC=400`.

## Bugs that it found

| bug | cause | found by | outcome |
| --- | --- | --- | --- |
| A bare majority of schedulers, with one cache node down, never elected a leader. | A restarted scheduler needed a majority of witnesses that were not blank. Leaders reach them only every 500 ms, so after a blackout in a new cluster they were all blank, and only a leader could change that. | Promise 4, in 4 of the first 3,600 seeds. | After 30 s a blank witness counts. To be misled by that takes a wiped cache node and another that is down, which is beyond the bounds. |
| Bytes lost with several cache nodes were not rebuilt, and the build failed with `cache_unavailable`. | A directory survived with its mark as a whole tree, and a file below it did not. The rerun's upload trusted the mark and skipped the file, eight times. It needs outputs too large to be sent blind (over 64 blobs or 256 KiB). | `TestBytesLostBeyondThePromise` with `trustMarks` set, at seed 0. | A rerun uploads with `UploadThoroughly`. |
| An entry's outputs were on one disk, with every cache node synced. | A wiped node began its repair on the word of a fact that a scheduler's lost disk then took back. See below. | `TestLedgerForgetsThatAWipedNodeHasStarted`, written from the suspicion. | Only a leader tells the node, after a barrier. |

The storms could not find the second bug: beyond the bounds they accept `cache_unavailable` from any build. Only the scenario
demands the rebuilding.

## What it did not find

- An eleventh planted bug, a ledger that accepts receipts from an old incarnation, survived 5,000 storms, although one fault
  was added to provoke it and the 102,000 runs had 3,642 stale results. A wiped node repairs from its twin too quickly: the
  twin must get the blob only after that repair. The directed scenario catches it.
- I expected two failures from reading the code. A cache node hears that its incarnation is recorded before any barrier has
  covered that fact. And a deposed leader judges receipts by its old state. Neither showed, in 102,000 seeds or in 30,000
  harsher ones (10 to 49 faults and 5 to 12 submissions in 4 to 14 s; 884,491 faults and 216,950 builds in all). Both need
  that same narrow window, so this was weak evidence.

## Those two races

**The first was real.** A builder has a receipt from node X. X is wiped, two of three schedulers record its new incarnation, and
X repairs and is synced. The leader dies, and the other of the two loses its disk. The next leader has the old incarnation. Only
now does the second copy land, and the old receipt is accepted. A scenario of just that broke promise 1 at its first run.

| cure | |
| --- | --- |
| The node scans again whenever it is recorded again | Not built. It is still `synced` in between, and it may not hear of the second recording. |
| Confirm inside the loop of probes | Not built. A barrier can wait for ever, and the probes also say whether the cache is down. |
| **Confirm when the fact is applied; probes carry only what is confirmed** | One barrier for each start of a node, and one fact and barrier for each node in each term. |

Writing down why that suffices showed another hole, which no run has reached. The term was read after the probe, so a scheduler
that was paused with an old answer in hand could later lead, and record an earlier incarnation over a later one. It is now read before.

The scenario at first missed the planted form of the bug. It cut the leader off the moment that the fact was applied: in the old
code a follower passed the word on, and now none does. It leaves the leader two probes.

**The second is harmless once the first is cured.** A node then repairs unknown to a leader only after a later leader's barrier,
so nothing that the deposed one proposes is kept. It can still lease a step whose merged directory has one copy, but the next
leader makes that directory again. A barrier in `Current` would put a round trip in series with every stored merge.
The argument is beside `routing.Current`.

## Waits that seemed dead

At 06956d0 three seeds broke "every wait is alive". None hangs for good: with the check's 3 s raised to 40 s as an experiment, all three runs passed.

**Mended: `TestStorms`, 2131923.** A build remembers one parked step for each pool. When that one failed with `no_builder`, a step that had been parked
4 s later was no longer shown, to the check or to `quarry why`. It still failed on time. `Obstacles` now looks for the others.

**Mended: `-run StormsOfMovingPartitions -from SEED -seeds 2`, with 2024102 and 2074427.** The answer is late. Across a one-way cut the leader hears the
evaluator's reports, but its own orders, here a step's failure, do not arrive. Nothing is committed meanwhile, so the evaluator's ledger does not lag, and it keeps the build.
In one run the answer came when the cut healed, after 4.8 s. In the other the leader lost its term, and the next took the build on. From the code, the next fact would
also end the wait, and time is recorded at least once a minute. Reports now count the orders received, so an evaluator which does not hear is in trouble, as one whose ledger lags is.

**The check has no slack now.** The 3 s stood for orders and reports on their way, and the simulator can count those. A build that rests with nothing in the dispatcher fails the run
as soon as its evaluator has reported on the last order that names it. The 3 s remain only as a bound on an evaluator that does not hear.
Two first attempts raised false alarms. Counting from the start of the rest missed wants that are answered at once (3 of 300 seeds), and a cancelled build waits for its end to be committed (4 of 2,000).

## Four seeds of collecting storms

With `-run CollectingStormsOfWork -from SEED -seeds 10` at 005dc80:

| seed | what showed | cause |
| --- | --- | --- |
| 600512 | A step was rerun without end. | I blamed the dead cache node and the short retention. It was memory: an evaluation was safe from eviction only once a rerun had answered, so two that waited for their first evicted each other in turn. It is now safe from the want on. |
| 600861 | A rerun started with an input that no cache node held. | A stream to the leader sends each task once, and knew it by its identity. Other inputs can merge into the same tree, so a later build's want got an earlier build's inputs, long collected. The inputs are now part of the key. |
| 600210, 600370 | `cache_unavailable`, late. | See [cache-silence.md](cache-silence.md#rerunning-without-proof). |

Of the next 1,300 seeds, two showed a wait that seemed dead: a wide step had a builder kept for it, which only the build whose turn it had been was told.

## Two planted bugs that were no longer caught

`go test` only checks that each bug still has its place. A whole run of `plant` caught 39 of 41.

- **A repair before its incarnation is confirmed.** An emptied node also waits for its witness to be refilled, which hid the bug. The scenario now runs with an old disk too.
- **A rollback in place goes unnoticed.** The storm took until seed 4,890, and `plant` stops at 2,500. A scenario now stages it, for each kind of sign.

## One seed of 100,000 at 8df9a21

Seeds 30,000,000 to 30,099,999 were divided among all eight kinds of storm. **`-run CollectingStorms -from 30014206 -seeds 3` failed:** a build has not ended two minutes after the faults.

After a loss of all power, one scheduler and one cache node stay down. The two schedulers look for a node that knows better for 50 s. Their build then reruns its collected steps for 10 s, and the last is unreproducible.
Its bytes cannot be proved missing, so the build waits the documented 60 s, and fails with `cache_unavailable` 0.5 s after the test's limit. It would have ended within it, but its evaluation began again and repeated that rerun,
because the leader [took the wait for a stall](bugs/unflagged-reruns.md).

## A storm with more work than time

`-run StormsOfSharedRebuilds -from 7420027034 -seeds 1` fails at ec92195a, since three builds have not ended two minutes after the faults. Nothing hangs. The seed draws one builder with one slot, steps of up to 0.8 s, and large builds. That slot starts 301 runs of 298 steps, never more than 0.81 s apart, and the builds are in line for it at the end. The limit takes no account of the work that a seed draws. We left it as it is.

## What a run costs

Half of all bytes that the storms allocated were the tables of a memo of 1 GiB, made at each start of a scheduler. With 32 MiB, a collector that runs a quarter as often, and a smaller buffer for a pack's tail, the same seeds took 22.1 s of CPU in place of 27.7 (`-run 'Storms($|Of)' -from 42000000 -seeds 24`, one run each, on a busy machine; the three were not measured apart).
The rest of the profile is flat. The queue of events is the largest part, at 8%.
