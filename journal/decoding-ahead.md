# The ledger's loop: decoding ahead

**Outcome.** A log entry is decoded, and its steps are sought in the trace, on another goroutine while the disks sync it. A miss of the hot set skips the database's memtables. Storing stays on the loop.

## Why the loop seemed to take 50 µs a step

It does not, on a quiet machine. Its metric is time on the clock, so it includes every wait for a processor. And a commit has a cost of its own, which small batches share among few steps. All figures here use stand-ins, on 32 cores.

| load | the leader's loop, µs a step | of which CPU |
| --- | --- | --- |
| only rebuilds, 30,000 steps a second | 14 | 11.7 |
| a Day, 11,500 steps a second | 22 | 15.6 |
| a Day on a host that took back a quarter of the time | 81 | |

Of the 11.7 µs, decoding took 2.9, the rules 3.5, the database's memtable 2.4, look-ups 1.0, and the hot set 0.8.

## The change

An entry reaches a scheduler at least one sync before it is committed. `State.Prepare` uses that time. It notes the index at which none of the entry's steps had a result. If the hot set has all that was recorded since, applying the entry reads no disk. Otherwise it looks again, so no outcome depends on the preparation.

More than half of a miss went on the skip lists of the memtables, which have no filters. But the hot set nearly always has all that is in them. So a look-up of eight steps or more first reads, in the same view, how far the flushed tables go. Evaluators' misses take the same path.

A cache node's tally is now written once for each batch. And a leader that is spared evaluations no longer rehearses builds, which had taken about 7 µs a step.

I did not measure these apart, nor in alternating runs. In one run afterwards, with six cells on three schedulers, the leader's loop took 11 µs a step at 43,600 steps a second, and the followers' 15 and 21. The host took back 7% of that run's time. 51,000 were offered, and the followers used 5.6 and 6.4 of their 7 cores.

## The roofline now

A leader without a cell took 68 µs a step before these changes, at 27,000 steps a second. That run missed its gate, for a reason that lay elsewhere. By its profile:

| | µs a step |
| --- | --- |
| the ledger's loop | 16 |
| sending and receiving, mostly system calls | 9 |
| decoding the cells' reports, and encoding their facts again | 10 |
| flushes and compactions, which also rewrite the log | 5.5 |
| look-ups beside the loop | 5 |
| waking goroutines | 4.5 |

The aim is 40, and [a later run](beyond-forty.md#what-a-step-costs) gave 60. The next steps are for cells to send finished bytes, and for the leader to keep the facts that it has encoded. The loop's floor is the rules, the memtable and the hot set: about 7 µs, or 140,000 steps a second. To store on another goroutine would save 2.4 of those. But the replica relies on one writer to its disk, so I left that.
