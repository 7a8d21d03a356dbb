# The load model and its oracle

Quarry's headline figure is the wait that it adds to a build, and every run must prove its outputs and its
count of executions. That needs a workload whose answers are known without Quarry, for 1,000 commits of
40,000 steps. The code is `internal/fakerepo` and `tools/load`. Figures are from a 32-core machine that
other work shared, so times are rough.

## The repository

| at scale 1, seed 1 | aim | made |
| --- | --- | --- |
| steps with a process | 40,000 | 39,889 |
| source tree | 300 MB | 306 MB |
| compiles under 1.7 s | 50% | 50.1% |
| mean output | 125 KB | 121 KB |
| outputs over 2 MiB | 4% | 3.9% |
| new steps a commit, over 1,000 commits | 3% | 2.8% |

Durations are cut off at 30 s. Configure reads one build file a module and lists the directories, as GN
does, and does not open the sources. Quarry must still stage the whole tree for it.

## Digests without the bytes

One cold build writes 5 GB, and a day's new steps about 130 GB. An oracle that made and hashed those
would take longer than the run. So an output is a 64-bit key and noise that follows from it. The tool checks every
byte of each input against its key, and derives its own keys from the sum of a term for each input file, which
covers the path. A stale, missing, extra, misplaced or damaged file anywhere therefore changes the final
`release` file or fails a step. The oracle works on keys alone, and makes bytes only for a digest that it is
asked about: the two outputs of each build, and all outputs of one build in each run (of every build, in `main`).

Because a sum has no order, a header group is added up once and not once for each compile. That made
incremental evaluation unnecessary: the plain full pass takes 8.6 s for 1,000 commits, set-up included, and
runs after the clock has stopped. A test runs the real toolchain under a naive recipe interpreter and
compares every digest and the list of steps that ran.

## The critical path

"What is left of a step that another build started" needs start times. `quarry steps` has the real ones, but
for a day that is 40 million lines. The oracle instead plays the real arrival times on a perfect farm, with endless
slots and no overhead. A shared step starts no later there than it really did, so less of it is left, and the added
wait errs high.

The same side is taken elsewhere:

- A step counts for its nominal duration. The tool's start and its reading come out of its sleep where
  they can, and are added wait where they cannot.
- Configure counts for the least of five runs alone, outside Quarry, on a warm page cache. The driver prints it.
- A build's wait starts when it was due, so a driver that falls behind cannot hide a slow cluster.

One choice is lenient. A build is "small" if at most 1,000 of its steps were open at its start, and a step
stays open until some build that needed it has exited. That can move a small build among the larger ones, so
the driver also prints the added wait of all builds together.

Since Day was made stricter, the headline counts every build with at most 1,000 *new* steps, also one that waits for another's rebuild. Configure sleeps for 5 to 12 s,
by a revision file that each commit changes. One commit in 20 edits a hundred scattered sources, and the last step reads 1 MiB of each of 330 programs.

## The history

In a straight line of commits, at 4 a second with a core header in every 50th, nearly every build would
wait on a rebuild of everything, and none would be small. So each commit is a change on top of the trunk, and lands
100 commits later, as after a review. `--lag 1` gives the straight line.

The first mix gave 4.6% new steps, and cutting the other header edits to less than half still gave 4.1%. The
guess was wrong: the cause was core edits to different headers. Each was built once alone and once more
when it landed beside another. With all core edits in one header it is 2.8%.

## Checkouts

A checkout of hard links takes 0.8 s on one core. Making or removing a link changes the shared inode's ctime, which
a client that is sealing another checkout could take for an edit. So all links are made, and flushed, before
the clock starts. Each checkout has private copies of the files that any of its commits edit. Day reuses 100
checkouts: between builds one is renamed and those files are rewritten, and each client has a new `HOME`.
Links share the page cache, so clients hash from memory, never from disk.

## Several client machines

Four builds a second cost the clients about 2.5 cores, and a storm far more. With all of them on one machine of 8 cores, the first runs on 400 builders partly measured that machine.
With `--crew`, several drivers derive the same builds from the seed, and each submits every nth. They meet before the clock starts, and exchange their results at the end, as times
from when each build was due. So their clocks need not agree, and one oracle judges the whole run.

## Counting executions

The status's total is over the builders that are up, and a builder is down after a second of silence. A busy builder of one core can be that quiet, and its whole count then
drops out. The status still lists its last count, so the driver sums each builder's own difference, and waits up to 5 s for quiet ones.

## The tool's start

The aim was a millisecond. On this machine `/bin/true` took 1.6 ms, an empty Go program 4.0 ms and the tool
4.7 ms, or 3.1 ms with `GOMAXPROCS=1`, which the recipes therefore set. The `trivial`, `chain` and `listed`
workloads run `cp`, not the tool. The demo uses the quarry binary as its tool, so that it needs nothing else.

## A wrong output that was the model's

The first storm on a real cluster gave 2 wrong builds in 100. Sources were filled with code up to a size that
included the comment, so a comment whose number gained a digit could push out a line of code. The small tests
had missed it, since that happens to few files. The size now leaves the comment out, and a test tries a long comment in
every file of a 500-step repository.

## Builds that overtake

Over a tenth of the builds of one Day on 1,000 builders had a negative added wait, down to −3.8 s. The oracle took builds in the order of their starts, but configure takes 5 to 12 s.
So a later build often reaches a shared step first, and the earlier one had been allowed a path that was too long. The oracle now goes over a round again until no step's end moves, which took two more passes.

Worked out again from that run's table, the small builds' least added wait is 0.33 s, their median 1.44 s in place of 1.31, and their p99 2.82 in place of 2.74. **Every earlier Day's figure was flattered so**, by an amount that was not worked out.
