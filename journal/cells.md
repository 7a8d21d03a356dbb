# Cells: the seams

**Outcome.** The leader, the owner of builds and the dispatcher's cell exchange only messages. The cell has its own loop and an epoch, and can begin anew while the leader lives. This entry is about those seams, as they were first cut. [Several cells](several-cells.md) were built on them, and [What is left](#what-is-left) has the next steps.

## The problem

The leader's one loop spent 75 to 95 µs on a step, and 40 builds a second leave 20. Its profile was flat, so the work has to be divided among cells. But nothing could be divided. The leader called the dispatcher directly, and read its state in the midst of its own decisions. The scheduler reached through the leader into the dispatcher 26 times. So all had to share one goroutine, and could only die together.

## The design

| package | job | runs on |
| --- | --- | --- |
| `leader` | Admits builds, assigns them to evaluators, begins and ends epochs, and proposes all facts. | the leader's loop |
| `owner` | Routes the wants of builds, invocations and guesses to cells. Keeps timings and failures, and gathers replies. | the leader's loop, for now |
| `cell` | A dispatcher with its streams. Follows the ledger, and answers questions. | its own loop |
| `message` | All that passes between them. | |
| `route` | A command's hash names its cell. | |

The table of packages puts `dispatcher` above `leader` and `owner`, so a test fails if either imports it. Another test walks the types of the messages, and fails on a function, a channel, an interface or a hidden field.

### A cell learns of builds from the ledger

The first sketch had the leader send orders: add this build, drop that one, it has started again on this image. But wants come on another stream, so a want could overtake its build. Each cure was a special case: hold wants for unknown builds, remember ended builds in order to tell the two apart, and delay an empty answer until the evaluator has the new image.

Every scheduler has a copy of the ledger, which already orders all those events. So the cell reads them there, and each message carries the index that its sender had reached. The receiver holds it until it has come as far. That one rule replaced all the special cases, and the leader sends a cell nothing for a build. With the rule taken out, the simulator finds a build that waits for ever at the fourth seed.

What the leader used to tell the dispatcher is now derived in the cell: which build supersedes which, whether all inherited builds have been heard, and whether the ledger keeps a failure. The health of the cache comes from the hosting scheduler's own probes.

### An epoch is a term and a number

The plan was to name an epoch by the index of the fact that appointed it. But a lease's name is a term and a serial, and builders of 0.9 rebuild it from those two fields. An index could equal an earlier leader's term, and indexes repeat after facts are lost with a disk.

So an epoch is the leader's term, and the count of its earlier appointments. That count is the top 20 bits of the serial of each lease and each proposal. No message changed, and a term's first epoch gives the same names as 0.9 does. Proposals of two cells cannot be confused either.

To end an epoch, the leader stops proposing its facts. It then proposes an empty fact, and begins the next epoch once that is applied. So the new cell finds every count and failure that the old one recorded. An old cell that runs on can record nothing, and so acknowledges no report. Its builders keep those for the new one.

### Summaries for admission, and questions for the rest

Admission could have asked the cell at each submission, which would be exact. But then the slowest cell would hold up every build, even one that is all hits. So a cell sends a summary at each tick, and at once when its word on images may have changed. The queues by which a build is refused are up to 100 ms old.

Status, progress, `why`, logs and drains are questions. An open question is put again to the next epoch, so each gets exactly one reply. A build's questions go on the owner's stream, so a reply agrees with the answers that came before it.

### Results do not wait for the leader's loop

`Leader.Record` is safe for concurrent use: it adds the times, checks the epoch under a lock, and proposes. A result therefore costs no extra wake-up, and the leader's loop does nothing for it but pass on the answer.

### Wants take turns with builders

A shard's stream used to wait for the loop to take each report, so that a storm of wants could not hold up builders' messages. Making it wait for the cell would have been wrong: the leader's ticks go on meanwhile, and it would have blamed the shard for the silence and moved its builds. Instead the cell takes 2,048 wants of an owner in one turn, and a shard gets credit for its backlog only once the cell has taken it.

### A cell remembers the failures that it gave

An answer can be lost with a stream. A lost entry is found again in the trace, but a lost failure would run the step once more than its attempts allow. So the cell keeps each build's failures, takes those of earlier epochs from the ledger, and repeats them. Any number of owners may speak for one build, and all get its answers. So a build can move with no agreement between its old owner and its new one.

### Routes

A route hashes the platform and `EncodedCommand.Identifying`: the command without its handling, or an action's key. The test changes every field of a command in turn, by reflection, and demands the same route wherever the identity stays the same. So it covers fields that are added later. A fetch returns its `integrity` there.

### Borrowing a builder

A step may have no builder in its home cell. There were three ways to run it elsewhere.

| way | why, or why not |
| --- | --- |
| Pass the want on, as an owner would | It needs few new messages. But two cells then count one step's attempts in one row of the ledger, and a backup has two masters. |
| Lend a whole builder for a while | The home cell needs no change. But one large builder would go back and forth between cells, with no regard for priorities. |
| **Lend room for one lease** | The request waits in the lender's line, with its user's share and its priority. The home cell writes the lease, so attempts, origins and results have one master. |

The third is built, in `dispatcher/peers.go`, `borrow.go` and `lend.go`. A lease's token names its step's route, since builders of every release send the token back. So whichever cell has a builder can pass on the news of its leases, even after a restart of either. The home cell asks one lender at a time, and a step lacks a builder only once all have declined. So `no_builder` needs no shared view of the farm.

One test runs three dispatchers with the builders' real table of leases, and begins epochs and breaks streams at random. In 8,000 seeds, no step started twice. The whole simulator runs loans too.

## What it costs

All runs were on three cores of a shared machine, whose speed changed by a factor of two within minutes. The builders were stand-ins. The figures with the seams also include the other changes of that day, such as the loops' metrics.

| `schedload` with 200 builders and 100,000 steps; three pairs, back to back | 0.9 | with the seams |
| --- | --- | --- |
| the leader's CPU for a step, in µs | 82, 76, 76 | 76, 75, 75 |
| steps a second | 14,500, 17,000, 17,300 | 16,200, 17,300, 17,200 |

The dispatcher's own benchmarks drifted with the machine, and showed no difference beyond that.

A light Day, in which every build is watched, showed more. That is `load stand-in-part --rate 7 --part 0.05 --builds 210 --time-scale 0.15`. Pairs that ran back to back said nothing, since the disk's speed decided their waits. So each pair ran at the same time, on the same cores and disk. These are the medians of six pairs:

| | 0.9 | the seams, at first | 0.9 | the seams, with fewer wake-ups |
| --- | --- | --- | --- | --- |
| the leader's CPU for a step, in µs | 573 | 594 | 555 | 560 |
| added p50, in s | 0.123 | 0.126 | 0.097 | 0.102 |
| added p99, in s | 0.72 | 0.76 | 0.69 | 0.60 |

At first the seams cost 3% more CPU, in all six pairs. Under a light load nearly every message wakes a sleeping loop, and two kinds were needless. Each watcher asked on a timer of its own, and now they ask together on four beats in each interval. And each batch of results woke the leader's loop just before the cell's answers woke it again. I measured those two changes only together. About 1% of CPU and a few milliseconds at the median remain, which is within the spread between pairs.

## Wrong guesses

- I expected the simulator to need many changes to its checks. It needed two. A build counts as waiting for nothing only while no message about it is on its way. And one check dated a build from the last turn of the leader's loop, which a submission always caused; the cell's loop has no such turn.
  A second reader compared both with 0.9. `quietWatch` is as strict: it now dates a build no later than it did, so it counts as waiting no later. `waitsAreAlive` had been eased in two ways. A message in transit excused a wait for any length of time, and the cell's turns were not checked. Now that excuse ends with `deafLimit`, and the check follows the cell's turns too. It is still skipped between epochs, when no wait exists.
- I numbered the questions for a running step's log from one, where they had been random. A builder may send a late answer on its next stream, so another epoch could have shown the wrong step's output. The number is now a hash that includes the epoch.
- The planted bug "memory that is not set aside" went uncaught after the change, and I feared that I had blunted a check. It went uncaught in 0.9 too: a later line overwrote what it changed. It now changes the lease itself, and is caught.
- I meant to plant the bug "a new epoch forgets a recorded failure" in the simulator. It was not caught in 100 storms, because a dying cell's last answers nearly always arrive. A test in package `owner` stages it instead.

## What is left

Three lines of work can go on side by side. Each owns the files in its list. Paths are under `internal/`, but for those of `test/sim`.

### A. Owners serve their clients

Done: see [Owners beside the shards](owners.md). Still open:

1. An owner ends with its stream to the leader. So a failover loses the builds' timings, and makes every shard [restate all its wants](owners.md#after-a-failover), though no build waits for that.
2. Questions that evaluate a build, such as `steps` and `why`, still do that on the leader. Bazel's actions have their owner there too.
3. A leader without a cell [costs more than 40 µs a step](decoding-ahead.md#the-roofline-now), and builds that are accepted [under overload](overload.md) wait too long.

### B. Several cells

[They are built](several-cells.md). What remains:

1. Measure on a quiet farm what eight cells carry against one, and how long a division holds up steps. The 125 builders of a cell and the rule for the number of schedulers are estimates until then.
2. The leader decodes each fact of a cell on another scheduler, adds the times, and encodes it again. A cell could send finished bytes.
3. A division ends every cell's epoch, also where only one command is spread. Ending only the cells whose routes change would shorten the pause.
4. [Guesses borrow no builder](bugs/guesses-stay-in-their-cell.md), and [shares are rough in cells of one or two slots](bugs/shares-of-tiny-cells.md).
5. The part of the slots that a lower priority keeps is at least one in each cell. That is meant: priorities are exact within a cell, and a cell that kept none could starve the batch steps that belong to it.
6. A builder that loses only large packets on the way to its cell's host is not relayed through the leader.
7. After cells were replaced in a Day on the farm, configure staged for 4 to 9 s. That is not traced. The suspect is that a generator's sample does not outlast an epoch, while its warm builders do. Without the sample, each of them fetches the whole tree, of which it had only read a little.

### C. Pay for a rebuild once

Files: `evaluator`; `evaluator/shard/{build,evaluation,memory,wants,wantset}.go`; `owner/wants.go`; `cell/wants.go`; `BuildUpdate` and `Delivery` in `message/owner.go`; `dispatcher/{board,joining,shares,task,tasks}.go`; `dispatcher/queue`; `insight/timeline`.

Builds share [fans, and want them as groups](fans.md), with a mask for each build from the shard to the dispatcher. What remains:

1. Answers still go to each build one by one, and are now over half of what an heir costs its scheduler. A stream could carry each once, and a build could hear of a group only when all of it has ended.
2. The first build of a rebuild on each shard still identifies and wants every step by itself, in about a second. [Few shards meet one](following.md), and other builds wait for that one.
3. Every heir still announces its links. Only a herd's last steps differ, so most of those hints could go once for each shard. Finding them is 6% of an ordinary evaluation, so that is not built.
4. A build that states its wants again takes the slow way for each, unless it is an heir of that group already.
5. A herd has only the builders of [one cell](herds.md#with-cells-and-twenty-builders-to-a-machine).
6. One more want still costs a cell's loop [more than 0.3 µs](fans.md#one-more-want), and most of the dispatcher's overlapping rules are [not merged](dispatcher-parts.md#what-was-merged).
