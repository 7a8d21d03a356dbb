# Checking cells, short retention and fetches

## The problem

Release 0.10 divides the farm into cells, moves builds' owners off the leader, and adds `--retain` and fetches. The recorded check passed with three cells on the first day. But it never changed their number, never compared two users' slots, and had no build with a time of its own. So its passing said little about the new promises.

## What is now promised, and what judges it

| promise | `tools/chaos` |
| --- | --- |
| Every earlier promise holds for a divided farm, while the hosts of cells and the owners of builds are killed, paused, wiped and cut off | `run`, with `QUARRY_CELLS` and `--non-voters`. Every scheduler is a host and an owner, so the usual faults strike them. |
| `cluster cells` changes a running farm, fails no build, and fills as many cells as there are builders | The fault `divide`, alone and within storms |
| No step starts again for a division, or for the death of a scheduler | `cells`, by the steps' processes and the builders' counts |
| A storm loses no dependent and runs each identity once, with three levels of generators in different cells | `cells`; with cancellations it judges only the results |
| Across the farm, users with enough steps waiting hold the same within a tenth, over any 10 s | `shares` |
| A user without a slot gets one after 30 s, and no step is stopped for that earlier | `shares` |
| Priorities, two stops and one backup | `fleet`, with `QUARRY_CELLS` |
| A build with `--retain` is kept for that time, and shortens no other build's and no pin's | `run --retain` |
| A fetch gives the right bytes, and fails only for its own URLs | `run --mirror` |
| Only `--again` moves a key on, just if its build has failed, and never back | `run --again`, and `TestStormsOfRetries` in the simulator |
| The list of builds, the usage and the flaky steps outlast leaders, and count each build once | `run --history` |
| 0.9 is upgraded with no stop, and can then be divided | `run --upgrade-to` with `divide`, and a test in `test/upgrade` |
| A retry goes to another builder; a user's builds go in turn; shares of the cache; a brief build's bytes go in time; git's index | Not judged under faults. Each has end-to-end tests. |

## Choices

**Priorities are judged for the whole farm, and coarsely.** They are exact only within a cell, but no command says which cell a step belongs to. The checker could have computed that from the hash, but it shares no code with Quarry.

**A storm with cancellations is not counted.** A cancelled build may stop a step just before another build comes to need it, and the promises allow that. An allowance for each cancellation would have been larger than the number of steps.

**Shares are compared between users, and not with the number of slots.** A step's process is seen for less time than it holds its slot, the more so on a busy machine. That loss is the same for each user.

**The mirror is on loopback.** In the private network it would need a host of its own, and each cut would then excuse a failed fetch.

**Usage is demanded in full only after the faults.** The manual allows "a few seconds", and a new leader may answer just before it has counted the last builds of the old one. During the faults, a figure must never fall, nor exceed what was submitted. The record does not know slot time or stored bytes, so it does not judge their size.

**`--again` and `--history` are flags.** As defaults they would have changed the draws of every run in the suite. The suite has their rules on records written by hand, and the simulator's storm, which is deterministic.

**An upgrade is followed by a division.** Until then that was left to the deck of faults, and a long upgrade left no time for it.

**No test of the suite counts runs through a failover, or compares shares.** A busy machine can cost a run, or a tenth of a share. The suite has a short run with divisions and the mirror, and gives each new rule a spoiled record.

## That the rules can fail

- With the route left out of a restated lease, `cells` reported steps that ran up to 52 times.
- The rule on the 30 s fired on a real bug. Each cell judged shares by its own slots, so a user with one hung step in each cell was beyond a share in none.
- The rule on shares fires with three users on three builders of one slot, in three cells: they held 0.65, 1.18 and 1.08 slots. With twelve slots it passes.
- Four bugs planted in the ledger's rule for keys were caught by the simulator at seeds 1, 4, 10 and 16. One of them needs two retries in one batch of facts.

## What `--history` found

Both came in one run of 99 faults and 676 builds, and neither has a test of its own. Their causes are read from the code and the times, and are not proved.

- **A user's slot time fell from 26 to 25 s.** The first answer took 7 s, and its leader was then lost. `Usage` stores the open page and only then reads the figures, so a page that is closed in between is told and not kept. It now holds the lock on closing pages until it has read them.
- **`flaky` counted 22 of 23 steps that passed at a later attempt.** The last of them passed 4 s before two changes of leader, which were 1.2 s apart. `salvageRuns` tells the ledger that a build is counted before it evaluates that build, so that no later leader tries again. A leader that is lost in between loses the build's runs.

## Wrong guesses

- I expected the trouble in divisions under load, and in brief builds beside longer ones. Neither gave any. What failed were rules that a cell applies to its own builders alone: the 30 s, the place of an audit, and an urgent step's wait in a cell where nothing ends.
- The checker first demanded that a fetch prints nothing. It logs the URLs that it tried, which may be another build's.
- I looked for faults of the cluster, and `cells` found one of the client: a nil pointer in one of 800 keyed builds, when a goroutine began late. A program built with `-race`, under three minutes of faults, then showed one race, in the sum of several cells' timings. The suite had caught neither.
