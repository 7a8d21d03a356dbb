# Wants at 40 builds a second

Each build that inherits a rebuild [states all its wants](stating-wants.md). At 25 to 40 builds a second that is about 800,000 a second, or 22 for each step that runs.
They pass two places that one core must serve: the leader's loop, and the lock of each shard. Two followers do most of the evaluating, so each has 400,000.

Figures are from three cores of a busy machine, old and new alternately, in nanoseconds for each want. They are benchmarks of one part. No cluster was run at that rate.

| | before | after |
| --- | --- | --- |
| the dispatcher, joining (`BenchmarkInheritedRebuild`) | 909, 868, 798 | 335, 290, 289 |
| the dispatcher, from then on, with the steps' own cost | 200, 179, 179 | 190, 172, 174 |
| a shard, with the encoding of reports and orders (`BenchmarkSharedWants`) | 1,151, 1,037, 1,102 | 567, 540, 558 |

By arithmetic, wants now take 37% of the loop in place of 84%. The aim of 200 ns in all is missed.

## The dispatcher

A want hashed a key of 67 bytes, compared it, and decoded its command four times, all in memory that the processor had not seen lately.
The builds of one shard share one `step.Task`, so the dispatcher now looks a want up by that pointer. A hit proves that the task has already taken this command's needs.
A batch is looked up in a loop of its own, so that the misses overlap. Each build still has its own claim, so fair shares and priorities are as they were.

It costs an entry in a table for each shard and shared step. The first want from each shard still takes the slow way, which the benchmark's 200 builds hide: with 22 it is one want in seven.

| option | verdict |
| --- | --- |
| Grow the lists of waiters and tasks in larger strides | 278, 258 and 261 against 291, 281 and 276. Not worth 500 bytes for each shared step. |
| One list of waiters for 64 tasks, with a mask for each build | Not built. It would remove about half of what is left, and change every reader of the waiters. |
| A cheaper recording of timelines | Not built. Large recordings give up at a million open wants, which this rate passes within seconds. |

The benchmark first showed 390 ns after the joining. Half of that came from flushing after every report: each flush passes over every build that is held back, with four heap operations.
The real loop flushes once for all the events that have gathered, so that cost shrinks as the loop fills.

## A shard

Each build had a table by identity, beside the shard's table by task, and a want took twelve look-ups in them. Now the shard has one table by identity, which numbers the steps as they come.
A build keeps its wants in pages of 16 numbers. Builds that inherit a rebuild fill their pages, and one answer for many builds finds the shared table in the processor's cache.

A want on a full page takes 16 bytes. One that is alone on its page takes 256, so pages are charged whole. Each distinct step takes about 100 bytes more than before.

## The evaluator

Three schedulers restarted with 120 builds that each want 40,000 steps. A third of the walk went into the table of waits, and a fifth of all CPU into the collector.

- A step that another build already wants gives up its node at once, and not after the look-up. That spares a copy of its name and two tables.
- The table of waits is open-addressed, so a look-up misses the processor's cache once. It also shrinks.
- Asks reuse their memory, and an absence that is known is not noted again.

Together they took the schedulers from 37 and 38 CPU seconds to 28 in one run, and `BenchmarkColdCrowd` from 2.7 to 2.2 µs a want. They were not measured apart.
Skipping the look-up for a step that another build wants was rejected: its entry may have been recorded and have left the hot set meanwhile.
