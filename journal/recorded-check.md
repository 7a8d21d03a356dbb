# The recorded check under partitions

## The problem

`tools/chaos` passed at f08a7e6, and that version lost accepted builds when a disk was emptied inside a partition. The judge was not at fault: given such a run, it
reports the loss. The faults were too tame, in three ways.

- On one machine there were no partitions. A pause stood in for one, and a paused node cannot lead a second group.
- Each round waited until all nodes were synced, so no fault met the recovery from another.
- No fault lasted over 9 s, and the forks came from timeouts that were longer.

## Making partitions

These were weighed by reasoning.

| option | why not |
| --- | --- |
| A proxy before each node | It needs no root. But it ends TCP itself, so a cut is not silent, and members learn each other's addresses from the ledger. |
| Rules on the machine's loopback, by port | Callers have no fixed port, and a crash would leave the rules behind. |
| A namespace for each host, routed through a hub that drops packets | Chosen. The nodes run unchanged, one transaction moves a cut, and all ends with the process. |

Slow links were first written with netem, which the kernel at hand lacks. They are now a token bucket, whose queue gives the delay, and nftables draws the losses.

## Staying within the bounds

A check that passes the bounds must excuse failures, and then hides real ones. So one type, `bounds`, hands out victims. It counts a node as lost from the harm to its
disk until a status that is newer than its restart shows it synced. Cuts, kills and pauses are not counted, since the promises of safety allow any number.
A farm failure is excused only after a minute of such faults, and the count of those is printed.

The final questions are now put to a cluster that lacks a minority of its schedulers and a cache node. Before, they were put to a whole one, where a single copy would have passed.

## What it finds in f08a7e6

| run | result |
| --- | --- |
| One round of `moving` | 826 violations in 147 builds: unknown builds, changed entries, and a wiped scheduler that showed as synced. |
| One round of `usurp` | 63 violations in 340 builds, among them unknown builds and missing entries. |
| Five minutes of storms | 8 violations in 727 builds: five hung commands and three times `no_builder`. The system image changed just then, which may be their cause. No fork. |

So the random storms did not find the forks in that time, and the fixed sequences found them at once. Both stay.

## What it found in the new rules

No run lost a build or changed an entry. The storms found two bugs that no scripted scenario had.

- A command exited with 1 and "the client connection is closing", in seven runs. It is fixed.
- One flipped bit in `members.json` made a cache node drain itself for ever, and a scheduler exit as removed. The file had no checksum. It is fixed.

After both fixes, ten minutes of storms with the seed that had found the second passed, with 436 faults and 2,691 builds.
A run of 30 minutes was cut short after 29, when other work used up the machine's process ids. So was one of 21 minutes with five schedulers.

Single faults were also timed by scripts outside this repository, under two small builds a second on a busy machine. Cuts, one-way cuts and pauses
added under 5 s, but for three runs on a swamped machine, which passed when repeated. At 2d44e32 these did not:

| fault | added |
| --- | --- |
| The leader loses 35% of its packets, each way. | 12 s; up to 30 s at an earlier commit |
| The leader of five receives 200 kbit/s. | 3 to 15 s in four runs |
| All its followers receive 200 kbit/s. | 2 to 6 s |
| A builder sends 0.3 or 1 Mbit/s, measured at 2910cd3. | 6.2 and 5.4 s |

## Wrong guesses

- Five runs reported that one random recipe gave two results. Each time a file had been installed under `/usr` at that moment, which made a new system image, and so new identities.
  The rule was kept as it is, since a lost entry would look the same to a user. Its message now gives the times.
- `usurp` at first waited for a builder that it had itself cut off, and reported that the cluster did not recover.
- A scheduler that should have been behind was not. The killed leader's kernel still held its last messages, and delivered them when the cut moved.
  A test that needs a node to be behind must lose a follower's disk.

## What may excuse a failure

The judge used to excuse `no_builder` and `cache_unavailable` a minute into any run of storms. Most of such a minute is within the bounds, where no build may fail. No recorded run had used the excuse, so it hid nothing yet.

| option | |
| --- | --- |
| Excuse nothing | Too strict: `moving` keeps two cache nodes away for up to 80 s. |
| Ask `status` what was down | It would let the cluster write its own excuse. |
| **Work it out from the faults** | Chosen. Ten times a second, the harness looks at what it has killed, paused, wiped and cut. |

An outage lasts while no scheduler reaches a majority, a builder, and all cache nodes but one, and for 5 s more. It excuses only the failure of the role that was short, and only if it took up a whole minute of the build. Slow and lossy links excuse nothing.

## Checks added for the fourth version

- `refound` stages the gap of [founding.md](founding.md). In one round at 005dc80, the old members elected a leader in term 1 within a second, and the operator's build failed with exit 69.
- `slow` had throttled only what a host receives, so no run had met a builder with a slow uplink.
- Before the faults, eight builds share 1,500 steps, six are cancelled, and the builders must run each step once.
- `siege` restarts a second cache node, after which no blob can be proved missing.

One run of `siege` and `refound` with `--retention 15s` reported three violations, all the harness's own. A user was cut off for 56 s, and then found one build forgotten and a random step's outputs collected.
The third was a wide build for which nobody had waited, which is mended. The judge was left as it is, so such runs need a retention time longer than the cuts.

With `--retention 2m --faults siege,slow,kill,wipe --seed 4107`, at 6849264, `siege` found a bug that the default retention time would show only after a day or two.
A cache node that was cut off from all other nodes, but not from the operator, went on giving receipts of its last period. The ledger refused them, and each of the operator's builds gave up after 60 s.
I first blamed the cut from the schedulers alone, but with that cut builds went on. At 4435750 the same seed passed, with 101 faults and 2,372 builds.

## Logs, and builds that fail

The manual says that a build keeps the logs of its steps, and what ran for it even if it fails. No successful step of the load printed anything, and only successful builds were fetched.
Now a witness prints its tag, every log is fetched, and a successful build's `steps` may not change. A failed build's hits are not demanded, since it may have ended before it needed them.
Two runs with `--retention 2m` met no violation of these.

## When the periods begin again

These ran on a cluster in namespaces, with periods of 2 s and small builds one after another. The builders ran throughout. After each loss the retention time was set to 7 days, so that the new count could not catch up.

| fault, at 06838d7 | builds afterwards |
| --- | --- |
| All disks are lost, and `overrule --force` | All 20 succeeded, within 1.4 s. At 1bcf303 the first had no answer in 75 s. |
| The same for the schedulers alone, with one cache node, or with all but one; or their disks are old copies | All succeeded, within 1.5 s. |
| One cache node is reached only by users, or by users and builders, for 15 periods | All 156 succeeded, within 0.6 s. |
| All disks are lost but that of a cache node which only users and builders reach | With the periods left at 2 s, one build took 26 s. |

The last is far beyond the bounds. That node's period is ahead, so writers probably pass over the others until their count catches up, or the cut heals.

## Faults taken from bugs

Searches by hand found bugs that no fault here could reach, so each kind became a fault: rot near the end of a log, a pack or a witness file (`rot-log`, `rot-pack`, `rot-witness`, `decay`),
slow links under a large transfer (`crawl`), a builder that keeps crashing (`crashloop`), and disks that fill for a moment (`brim`).
The short run in `go test` names the kinds that it had before, so its seed gives the same faults.

The judge excused `builder_lost` after any five faults of builders. It now counts only the times at which a builder can have been lost under one step, and leaves out repeats on one builder beside a sound one.
`TestBuilderLostIsExcusedOnlyIfFiveCanHaveDiedUnderOneStep` has the cases.

One run of 5 minutes on 3 cores, with only these kinds and `kill`, had 73 faults and 873 builds. No promise was broken, and nothing was excused.
