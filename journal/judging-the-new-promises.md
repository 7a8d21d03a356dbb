# Judging the promises of 0.8

## The problem

The simulator and the recorded check passed, but judged little of what 0.8 adds. A count showed how little: 100 storms of a fleet drew no backup, and no rule looked at one.
The recorded check never called a gateway, and took two behaviours for a changed entry. No test opened a whole cluster of 0.7.

## What judges what

A dash says that a check lacks the promise. The end-to-end tests have each of those, without random faults.

| promise | `tools/chaos` | `test/sim` |
| --- | --- | --- |
| 1 to 5, old disks, changes of members, retention | `run` | all storms |
| The loss of a zone, also in repair and in a replacement | `run --zones` | `Zones` |
| 6, no stop | `run --upgrade-to`, with two real programs | `AnUpgrade`, without unknown fields |
| Each priority's tenth, two stops, the user with the fewest | `fleet`, coarsely, and not users | `Shares` and `Stops`, at each slot |
| One backup, of an overdue step only | `fleet`; `run` draws them, and judges results | every storm; `AFullFarm` draws them |
| Only a hold-up adds a run, on starved builders or through restarts of all schedulers | `starved`, `crowd` | – |
| Leaving in order is no death; 20 hand-backs | `spot`; `chase`, for each step | `SpotBuilders` |
| A drained builder starts nothing | `drain` | every storm |
| Declared memory; more after a shortage | `fleet`; – | `AFullFarm` |
| Superseding | `run` | `AFleet` |
| `attempts` | `run` | `AFullFarm` |
| `reports` | `run`, also of failures | `TestsAndReleases`, of successes |
| `reproducible: false`, pins | `run --retention` | `TestsAndReleases`, without pinned content |
| `put` | `run`; with `--retention`, also after its last use | – |
| `image` | `run` | `AnUpgrade` |
| Workspace generators | `run` | `WorkspaceSteps`, `AnUpgrade` |
| `speculate` fails no build | `run` | `Speculation` |
| Gateways | `run`; with `--gateways 2`, a change of gateway | –, since they have goroutines |
| Refusals under overload | `overload` | only `max_builds` |
| Spoiled runs are not recorded; slow transfers end | `brim`; `crawl`; `run --probers` | – |
| A bucket's damaged objects are made again; a pin needs one good copy | `run --seaweedfs` | – |
| A filling cache refuses early; hits are not refused | – | – |
| `--events`, `quarry ninja`, `-o` beside sources, credentials, the sandbox, limits, restores, builds that crash schedulers | – | – |

## Choices

**Counting runs from outside.** A check that demands as many runs as entries fails at each lawful backup. Allowing one more for every step would pass a leader that runs all steps twice.

| option | |
| --- | --- |
| The leader's log or metric of backups | That is the word of the one who is judged. |
| `--events` | It tells of one start for each step. |
| **Watch the builders' descendants in `/proc`** | Each run has its builder and times. The count in `status` covers runs that were too short to see. |

So a second run must be on another builder, and begin after twice the step's time. Beside starving, the first must be on the one starved builder, and there may be none while all starve.
In one run the judge found 2 backups, and the leader had logged 2.

**Runs that were held up.** Starved builders [cannot run each step once](bugs/held-up-steps-run-twice.md), and only a builder knows that a step waited. So its log excuses one run of the step that it names, if that builder was starved during the build.
The count in `status` must match, so a void run that was not repeated shows too. The rule cannot tell that a builder voids more than it must.
In one run of `starved`, 96 steps had 48 such runs, and no wrong result. In one of `crowd`, 756 builds shared 24 steps, which ran once each.

**An upgrade in the simulator.** One program has one set of messages, so gates stay with the real programs. But two pools, canaries, steps back and builds that start again need no second program, and the simulator tries thousands of orders of those.

**Each new storm must reach what it is for.** Its test fails if the count of backups, stops or restarts is zero.

## That the rules can fail

Seventeen new planted bugs are each caught, within 26 seeds. The recorded check's new rules have hand-written records, with a forgery for each clause.
It also failed real programs with a third stop, no tenth, no memory set aside, hand-backs that count as deaths, a drain that is ignored, and a protocol that never rises.
Of the 51 older planted bugs, one was no longer caught in 2,500 runs: believing any majority of the witnesses. A scenario now catches it, in which most schedulers lack their disks.

The rule for pins in a bucket first missed [0.8's loss](bugs/renewal-hands-rot-on.md), which takes a flipped bit in the newest copy of a large blob. The check could spare just that copy, or harm none. It now waits for a newer copy than the one that it spares.
In five minutes on SeaweedFS, 0.8 then could not give 5 of 17 such blobs. Three runs of 0.9 lost none, but harmed only 14 in all, and only one in that way. Its pins seldom had two young copies there, so give it ten minutes or more.

## What new seeds found

- A build succeeded on its first image just after its record had moved to the next, in one of about 2,000 storms of an upgrade.
- A flipped bit in the version of a cache node's marker file passed for a later release, and the node would not start.

## Wrong guesses

The other alarms were the judges' own.

- A backup's failure is no attempt.
- A build that starts again on another image no longer shields its old steps from a stop.
- Pacing lasts to the end of a tick, and a full farm hides it. A step can also be leased and stopped in one turn.
- A build's short last step stopped batch steps before the watcher had seen them run. Watched builds now have no such step.
- The watcher took a shell's child for a second run, when it read the parent just before an `exec`.
- Niceness starved no builder, since the kernel shared processors among sessions first. No backup was drawn until the session's niceness was set too.

## Two excuses that were too wide

A second reading found these in `tools/chaos`.

- Any `limit_exceeded` was excused after 20 notices, summed over all builders. The rule is 20 hand-backs of one step, and one `spot` fault gave 24 notices to four builders for 6 of those. Builders that leave together now count once, and the message must name that limit.
- A builder on another image counted as well for ever after an upgrade began. It now does only until every node is upgraded.
