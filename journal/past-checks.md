# Past runs of the checks

What the recorded check and the simulator have shown. All before [the third version](#the-recorded-check-of-the-third-version) is from the first two versions, up to f08a7e6.
Both checks passed then, and that version still lost builds when faults combined: [the recorded check under partitions](recorded-check.md) says why.

## The recorded check on one machine

On one busy 32-core machine:

| command | result |
| --- | --- |
| `chaos run --clients 5 --seed 102`, 60 s, at e187212 | No violation in 32 faults and 838 builds. All 81 ninja builds equalled ninja's. |
| `chaos run --clients 5 --seed 103 --retention 15s`, 60 s, at f8db1cb | No violation in 27 faults and 766 builds. All 67 ninja builds equalled ninja's. |
| `chaos run --faults full --seed 7`, 100 s, at bf82ee4 | No violation in 27 full disks and 2,350 builds. The slowest command took 2.0 s. |
| `chaos overload --duration 60s`, at e187212 | 1,799 of the flood's 2,400 builds were refused, 99% within 0.04 s, and none of the light user's 24. Every accepted build succeeded. No node passed 104 MiB. |

## The recorded check on separate machines

The recorded check again, with `chaos load --clients 16 --pause 500ms --retention 75s` and `ninja.sh` on one machine, for 300 to 340 s.
The cluster has 5 schedulers, 5 cache nodes and 20 builders on machines of one core each, and two spare machines. Make the nodes' files with
[`quarry cluster init`](../docs/clusters.md), and bring the faults with whatever controls the machines. Judge with
`chaos check --retention 75s --skew 100ms --jumps 1h`.

In each run, over 300 clock jumps and over 120 other faults struck during the load, most of them on builders:

| faults | on | seen to strike by |
| --- | --- | --- |
| Partitions, also one-way; lost, repeated and reordered packets | two schedulers, with a cache node and builders; loss on all nodes at once | numbered probes between the machines |
| Loss of power | all schedulers; all cache nodes; all nodes | an unsynced file that lost its end |
| Kills, pauses and emptied disks | each kind of node, the leader too | process states and `quarry status` |
| Full disks; slow disks | each kind of node | a failed write; the time of an fsync |
| Clock jumps of hours and days, both ways | every node, each 10 to 40 s, also the leader | the times in the logs |
| Destroyed machines | twice a scheduler and a cache node at once; a builder | `quarry status` |

The first destroyed pair is [replaced](../docs/changing.md) with `add-scheduler`, `remove-scheduler`, `add-cache` and `remove`, while the leader is killed.
The second returns on new machines, with its founding files.

| clocks | result |
| --- | --- |
| From 5 days behind to 30 ahead, within the credentials' year, at 992d665 | No violation in 3,599 builds, 40,242 files, 6,881 trace entries and 12,353 orderings. All 198 ninja builds equalled ninja's. The slowest command took 6.4 s. |
| From 5 days behind to 400 ahead, with `--lifetime 12m`, at f8db1cb | **The check fails**, with 61 violations in 2,087 builds. No entry changed, no wrong bytes were served, and the nodes stayed in touch. |

The second run shows two defects:

- Nodes that were [renewed under fast clocks](../docs/credentials.md#renewing) refuse valid users. Three cache nodes did so for two minutes, until their
  clocks were set right, and 104 commands exited with 69. That outlasted the retention time, so repeated keys started new builds under the old
  ids, and their random steps failed as `nondeterministic`. It also left only 12 digests for the final fetch.
- `steps` exited with 1 for one build that had just been cancelled. It had hit an entry whose directory was collected, and had not yet made it again.

The second is fixed, and has a test. The first remains with a short `--lifetime`, which is not the default.

With both changes, at 9988b8f, a run of 150 s on the same number of machines found no violation in 1,369 builds and 74 ninja builds. It had the default lifetime, 175 clock jumps
of up to 400 days on every role, and 123 other faults. No scheduler or cache node was replaced in it, and nothing was seen to be collected.

## Bugs planted in the simulator

Each is one substitution, made by `go test -overlay`.

| bug | planted in | caught by |
| --- | --- | --- |
| A dropped waiter, when its builder is lost; when it joins a running step | dispatcher | seed 6, a wait on nothing; seed 3, promise 4 |
| A chain cut short in migration | evaluator | seed 2, the interpreter |
| An entry before its bytes: reported early; one copy; an old receipt | mirrored builder; cache; ledger | seed 3, promise 1; seed 3, promise 5; a scenario, promise 1 |
| An overwritten entry | ledger | seed 3, promise 2 |
| A skipped fsync, of the log; of a pack | ledger; cache | seed 0, promise 2; seed 3, promise 5 |
| A vote from a wiped disk | ledger | seed 196, promise 5 |
| An acceptance before its commit | mirrored scheduler | seed 2, promise 5 |
| A repair before its incarnation is confirmed | routing | a scenario, promise 1 |
| A cache node removed too soon: on the others' word; before they have their share; while its twin is wiped | repair; repair; routing | a scenario each, promise 5 |
| A round that never widens | cache | a scenario |
| A hit that is not retained; that is retained only once; a merge that is stored only once | evaluator | collecting storms: seeds 4, 4 and 6, promises 3, 3 and 1 |
| A stamp that is not synced; that repair drops; a pack deleted with its living blobs | cache | collecting storms: seeds 285, 3 and 2, promise 1 |
| A build forgotten a period early; retention counted from the acceptance | ledger | collecting storms: seeds 0 and 3, promise 1 |
| A horizon that passes an unfinished build; a receipt that outlives its blobs | ledger | scenarios, promises 1 and 5 |

## The simulator's seeds

Seeds 1,000 to 102,999 break no rule. Those 102,000 runs hold 663,526 faults, 192,997 leaders and 356,238 builds. They take
5 minutes as 12 processes with `GOMAXPROCS=1 GOGC=400`, or 34 ms a seed. 4,000 seeds, each run twice, give equal transcripts.
Those runs were made at 0146e71. At 5c412a6, seeds 200,000 to 215,999 break no rule, and every planted bug is caught.
The same holds for seeds 0 to 999 and 300,000 to 306,999 with the routing of 218d9af.

## The recorded check of the third version

### On 31 machines

At e3b4237, the cluster had 5 schedulers, 5 cache nodes and 20 builders, with `--lifetime 12m` and a retention time of 75 s. One more machine ran
`chaos load --clients 16 --pause 500ms` for 420 s, beside `ninja.sh`. These faults struck:

- 419 clock jumps, between 5 days behind and 400 ahead.
- 47 scheduled faults: loss of power on single nodes, on all schedulers and on all cache nodes; whole, one-way and partial partitions; and pauses.
- 60 builders were killed, and one scheduler and one cache node were wiped.

```
PASS violations=0 builds=7039 excused=0 unreachable=0 slowest=5.116s
ninja builds=474 violations=0
```

The run at f8db1cb, above, had failed with the same lifetime and the same range of jumps.

### On one machine, with partitions

Each run was `chaos run --clients 9 --pause 700ms --builders 3 --non-voters 1`, with the default faults, and was made once. Up to four shared a busy 32-core machine.
Between 0fe8e42 and 06956d0, faults that the simulator had found were mended in the ledger, in the removal of cache nodes and in audits.

| commit | `--seed` | `--schedulers` | `--duration` | faults | builds | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 0fe8e42 | 101 | 3 | 30m | 696 | 6,618 | 0 |
| 0fe8e42 | 102 | 5 | 30m | 823 | 5,974 | 0 |
| 06956d0 | 103 | 3 | 14m | 319 | 3,287 | 0 |
| 06956d0 | 104 | 5 | 14m | 389 | 2,531 | 0 |

Their last lines follow, in that order. The load holds builds that are meant to fail or be cancelled.

```
PASS violations=0 faults=696 builds=6618 succeeded=5094 failed=1100 cancelled=424 excused=0 digests=16993 files=114544 entries=12012 snapshots=48 conflicts=395 orderings=24101 commands=58584 unreachable=75 gone=0 slowest=1m7.499s
PASS violations=0 faults=823 builds=5974 succeeded=4620 failed=993 cancelled=361 excused=0 digests=15094 files=104111 entries=10738 snapshots=41 conflicts=340 orderings=20625 commands=52410 unreachable=41 gone=0 slowest=1m15.802s
PASS violations=0 faults=319 builds=3287 succeeded=2499 failed=582 cancelled=206 excused=0 digests=8360 files=55948 entries=5943 snapshots=52 conflicts=220 orderings=11858 commands=28737 unreachable=33 gone=0 slowest=1m9.133s
PASS violations=0 faults=389 builds=2531 succeeded=2011 failed=378 cancelled=142 excused=0 digests=6535 files=45388 entries=4612 snapshots=40 conflicts=133 orderings=9174 commands=22500 unreachable=18 gone=0 slowest=1m5.661s
```

## The recorded check of the fourth version

Each run was `chaos run --duration 12m --clients 9 --pause 700ms --builders 3 --non-voters 1`, made once, on 16 cores that other work kept very busy. The last two had the [stricter judge and the new faults](recorded-check.md#what-may-excuse-a-failure). No failure was excused.

| commit | `--seed` | `--schedulers` | faults | builds | violations |
| --- | --- | --- | --- | --- | --- |
| 5cb261f | 4101 | 3 | 285 | 1,716 | 0 |
| 5cb261f | 4102 | 5 | 334 | 2,118 | 0 |
| 6849264 | 4105 | 3 | 251 | 2,006 | 0 |
| 6849264 | 4106 | 5 | 273 | 2,435 | 0 |

Three longer runs followed, with `--clients 9 --pause 700ms --builders 3`, each made once. The last two also [judged logs and failed builds](recorded-check.md#logs-and-builds-that-fail). No failure was excused.

| commit | flags | faults | builds | violations |
| --- | --- | --- | --- | --- |
| 06838d7 | `--seed 5101 --duration 15m --non-voters 1` | 358 | 2,185 | 0 |
| 06838d7 | `--seed 5102 --duration 15m --non-voters 1 --schedulers 5 --retention 2m`, beside 178 builds of `ninja.sh` | 308 | 1,954 | 0 |
| 2dcab20 | `--seed 5103 --duration 12m --caches 5 --lifetime 6m --retention 2m --faults full,kill,pause,wipe,rot,rollback,split,one-way,partial,slow,siege,blackout` | 262 | 2,214 | 0 |

On 31 machines at 489d0cc, the cluster of the third version's run had `--lifetime 12m` again. The judge found no violation in 2,340 builds, excused no failure, and all 85 ninja builds equalled ninja's.
350 clock jumps struck, and 31 planned faults with losses of power and partitions, beside 84 kills, 56 pauses and 24 emptied disks. It was not repeated on later commits, since no machines could be had.

### After the last fixes

Both runs were `chaos run --clients 9 --pause 700ms --builders 3 --non-voters 1` at 96470c6, made once, side by side on a 32-core machine whose load average went from over 100 to about 10.

| flags | faults | builds | violations |
| --- | --- | --- | --- |
| `--seed 6101 --duration 30m` | 642 | 6,246 | 0 |
| `--seed 6102 --duration 14m --schedulers 5 --retention 2m` | 387 | 3,668 | 0 |

```
PASS violations=0 faults=642 builds=6246 succeeded=4799 failed=1017 cancelled=430 excused=0 digests=17038 files=107823 entries=14111 snapshots=61 conflicts=381 orderings=21714 commands=55751 unreachable=24 gone=0 slowest=1m7.883s
PASS violations=0 faults=387 builds=3668 succeeded=2791 failed=663 cancelled=214 excused=0 digests=1262 files=37338 entries=9568 snapshots=37 conflicts=237 orderings=12562 commands=28148 unreachable=5 gone=84 slowest=1m5.521s
```

The 16 fault scenarios and the 34 ninja cases passed at that commit, each in one run. The ninja cases passed again at 46d248d, which changes only `quarry ninja`.

These runs had no full disks, clock jumps or real losses of power. Nor do they show that a step runs once [on a starved machine](starved-clusters.md), since the judge counts executions only before the faults.

[Leads](leads.md) need a recipe of eight pages, and a visit pauses only at a lead or at the end of a turn, so small random recipes meet neither. With an overlay that took three steps in four for leads, and paused at about every third input,
the evaluator still agreed with the interpreter. Only its three tests of order and memory failed, as they then should.

## The simulator's seeds of the fourth version

| commit | new seeds | failures |
| --- | --- | --- |
| d872139 | 100,000 of moving partitions | none |
| 6849264 | 170,000 of all kinds | one, 25020211: [receipts of an old period](retention.md), since mended |

After the last changes to `quarry ninja`, at ad9201a, `chaos run --duration 10m --clients 9 --pause 700ms --builders 3 --non-voters 1 --seed 6103` found no violation in 216 faults and 2,559 builds.
