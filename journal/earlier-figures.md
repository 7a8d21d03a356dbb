# Figures of earlier releases

These were once the figures of the manual. Up to the [last section](#release-08), they are of 0.4 unless they name another release.

## Separate machines

**Day** is a working day at ten times the load of a large company. Builds of 40,000 steps arrive at 4 a second, and 3% of their steps are new. Each starts with a configure step of 5 to 12 s
on 300 MB of sources, and ends with a step that reads 330 MB. Commits land on the trunk during the run, so most builds also wait for a rebuild that another has started.

```sh
load day --time-scale 1 --output-scale 0.2 --source-scale 1 --drivers HOST:PORT --members 4 --member N    # on each client machine
```

The farm has 1,000 builders of 32 slots. Twenty share each of 50 virtual machines of 8 cores, each pinned to one core, and fake steps mostly sleep. There are 3 schedulers of 8 cores, 24 cache nodes of 4, and 4 client machines of 8.
Schedulers and cache nodes have disks of 3,000 operations and 125 MiB a second. The machines are about 2 ms apart, their traffic goes through tunnels on their own cores, and their speed varies by up to a factor of two.

| builds with at most 1,000 new steps: added p50; p99, s | 0.3 | 0.4 | target |
| --- | --- | --- | --- |
| Day, about 280 builds, one run each | 1.79; 5.47 | 0.84; 2.96 | 0.4 and 1: **missed** |

Larger builds were within their target of 1.1 times their lower bound, plus 2 s. The run predates some of 0.4's speed work, which [the journal](pacing.md) lists.

The median build lost 0.19 s in the client, mostly to hashing, and about 0.04 s at each step of its critical path. The slowest were those that met a rebuild after an edit to a core header.
**What saturates first** is the builders' processors. A step cost these machines about 33 ms, tunnels included, so they can run about 12,000 a second.

0.4 has no figure on separate machines for a Day of 1,000 builds, capacity, failover, a hog, or Day with dashboards. 0.3 [missed its capacity by far](one-estimate.md#the-last-runs): at 10 builds a second, its p99 was 4.4 s.

## One machine

`go run ./tools/load small-day` is a Day that fits 32 cores: 120 builds of 3,000 steps at 1.2 a second, with durations × 0.5, on Git clones. Commits land on the trunk ten builds later, one of them to a core header in every 50.
It prints each role's CPU for a step and for a build, and the total wait beside the added one.

A virtual machine with 32 cores (AMD EPYC) holds the clients, 3 schedulers, 3 cache nodes and 8 builders of
32 slots. The fake monorepo has 40,000 steps, with durations × 0.02, outputs × 0.05 and sources × 0.1.

### The small Day

Three runs of 0.8 at `dd7119a0`, with `--seed 5`, on a machine that ran nothing else. [The journal](small-day.md) has earlier versions.

| builds with at most 1,000 new steps | 0.8 | target |
| --- | --- | --- |
| added p50, s | 0.252; 0.242; 0.258 | 0.25: **missed** in two runs |
| added p99, s | 0.47; 0.39; 0.41 | 0.8: met |
| CPU of builder and supervisor for a step, ms | 13.9; 13.1; 13.4 | 9: **missed** |
| of the cache nodes | 6.9; 6.7; 6.8 | |
| of the schedulers | 5.9; 5.6; 5.7 | |

The builder's row leaves out about 1 ms in the sandbox's first processes, and about 3 ms of look-ups in overlays, which the step pays.

### 0.4 beside 0.3

The two programs ran alternately under one `tools/load`, with a new seed for each pair. Each cell has all three runs.

| workload | 0.3 | 0.4 | target |
| --- | --- | --- | --- |
| a small Day: added p50, s | 10.2; 11.4; 7.0 | 0.48; 0.90; 0.58 | |
| its p99 | 24.1; 23.8; 15.7 | 5.1; 4.2; 4.1 | |
| its slowest large build, beyond 1.1 × the lower bound | 21.5; 21.9; 18.6 | 17.6; 13.9; 12.6 | |
| `trivial`, steps a second | 3,438; 4,523; 5,561 | 4,969; 5,929; 4,530 | 4,500: met |
| `chain --steps 400`, ms a hop | 5.7; 5.9; 6.1 | 5.7; 5.8; 6.6 | 7: met |
| `listed`: a new client, nothing to run, ms | 157; 151; 173 | 146; 130; 148 | 200: met |
| a new client, one file changed | 285; 218; 250 | 239; 203; 208 | 300: met |
| the same checkout, nothing to run | 211; 150; 181 | 170; 165; 188 | |
| the same checkout, one file changed | 288; 244; 268 | 238; 261; 261 | |
| `tools/schedload -builds 3`: the scheduler alone, with 1,000 builders that start no process, steps a second | 42,019; 40,507; 30,201 | 38,731; 42,784; 41,230 | 35,000: met |

The small Day of this table is an earlier one, `day --steps 8000 --builds 120 --time-scale 0.25 --slots 256`. Each of its rebuilds needs all 32 cores for about 6 s.

### Storms

| workload | three runs | target |
| --- | --- | --- |
| `warm-storm`, 200 builds: all done in, s | 10.9; 11.0; 19.5 | 7: **missed** |
| `cold-storm`, 200 builds: all done in, s | 78.2; 47.7; 47.5 | |
| beyond 1.25 × one cold build, which took 22 to 23 s | 49.3; 19.8; 19.8 | 5: **missed** |
| the largest scheduler's memory in it, MiB | 1,651; 2,103; 2,048 | 2,048: **missed** in one run |

Both storms are bound by CPU. In the cold one, builders and their steps used about 700 CPU seconds, schedulers 250 and clients 210 to 320. Why its first run took 30 s longer is not known. The slowest warm storm ran on a host that was short of processors.

### Other shapes

One run each, during 0.4's development.

| workload | figure | target |
| --- | --- | --- |
| `headers`: 40,000 steps that list 210 headers each, nothing to run | 0.52 s, and 733 MiB in the client | 2 s and 1 GiB: met |
| `flat`: 8,000 steps that each add a file to one directory, cold, on 16 cores | 4.1 s, which still grows with the square of the steps | |
| `in-flight`: a cached build beside 2,000 unfinished ones | 0.24 s | 1 s: met |
| those builds are heard again after the leader is killed | 3.2 s | 3 s: **missed** |
| and after all schedulers restart | 54 s; one cause has been mended since | 10 s: **missed** |
| `evaluation`, from 3 schedulers to 6 | 1.63 × the builds a second | 1.7 ×: **missed** |

A new cluster retains nothing on its first day, so these runs leave out one cost of [retention](../docs/retention.md): each scheduler's first large build of a day
has all its hits stamped. [The journal](one-machine.md) has the earlier figures.

### Beside the peers

The same 40,000 listed steps, alternately, with 32 slots on a shared machine, measured on 0.2. Seconds; medians of two to four runs. Buildbarn has no sandbox,
one copy and no sync here, and a new Bazel client's time includes its start and analysis. [The journal](peers.md) has every run.

| | Quarry | Bazel 9.0 with Buildbarn | local ninja 1.11 | Bazel ÷ Quarry |
| --- | --- | --- | --- | --- |
| cold | 10.3 | 33.8 | 14.2, one run | 3.3 |
| a new client, nothing to run | 0.18 | 12.95 | | 71 |
| a new client, one file changed | 0.33 | 13.4 | | 41 |
| the same checkout, nothing to run | 0.17 | 0.59 | 0.50 | 3.5 |
| the same checkout, one file changed | 0.29 | 0.78 | 0.54 | 2.7 |
| a chain of 100, slow for all three in that series | 0.98 | 3.70 | 0.69 | 3.8 |
| the scheduler killed, and back after 1 s | 3 of 3 succeed | 2 of 3 succeed | | |

## Real projects

`quarry ninja` leaves the same files as ninja on seven of Debian's projects, and is slower cold. These are single runs of 0.3, on an idle machine
of 32 cores that also ran the cluster; ninja's seconds / Quarry's.

| | libgit2, 632 edges | GLib, 1,421 | systemd, 2,078 | target |
| --- | --- | --- | --- | --- |
| cold | 6.1 / 16.5 | 13.5 / 26.6 | 17.6 / 40.1 | 1.3 ×: **missed** |
| a second checkout | 6.2 / 13.3 | 13.3 / 3.6 | 15.9 / 5.4 | as fast as ccache: **missed** |
| the same, by ninja with ccache | 2.4 | 3.2 | not measured | |
| nothing changed | 0.04 / 0.1 | 0.04 / 0.2 to 0.3 | 0.12 / 0.8 | 0.3 s: **missed** on systemd |
| one source edited | 0.5 / 1.3 | 1.6 / 3.4 | 0.3 / 1.1 | 0.5 s more: **missed** |

Most of libgit2's objects hold their checkout's path, so a second checkout compiles them again.
Observing every look-up is the largest known cost. [The journal](ninja-projects.md) has the other projects and causes.

## A large trace

| 100 million synthetic entries from `tools/tracefill` | | target |
| --- | --- | --- |
| an entry, when every step prints | 126 bytes | 128: met |
| from `quarry up` to `ready` | 0.45 to 0.60 s | 10 s: met |
| a Day of 10,000 steps: added p50, against an empty trace | 0.19 to 0.26 s, against 0.21 to 0.22 s | unchanged: met |
| an emptied scheduler catches up | 76 s | |

These were measured on 0.2, the last three rows when entries were larger. [The journal](ledger-storage.md) works out a billion.

## Other commands

From `load interfaces`, or by hand, on one busy machine and 0.2; one run each.

| | seconds |
| --- | --- |
| a cached one-step build | 0.022 |
| 400,000 cached steps, 40,000 of them distinct: first, then again | 2.85; 0.93 |
| `-o` with 40,000 files | 0.26 |
| `steps` and `trace --all`, 40,000 lines | 0.27; 0.14 |
| a blob of 2 GB, up and down | 2.75; 2.27 |
| `status` with 1,000 builders | 0.027 |
| `up` with 4, 400 and 1,000 builders | 0.42; 4.0; 12 |
| a builder's first hash of 5.5 GB of system files from the page cache, and later ones | 1.1; 0.34 |


## Release 0.8

On 1,000 builders, [Day](day-on-a-farm.md) added 1.45 s at the median and 4.72 s at p99, and Hard Day 20 and 128 s. Nobody watched those builds.

### One machine

A virtual machine with 32 cores (AMD EPYC) holds only the clients, 3 schedulers, 3 cache nodes and 8 builders of
32 slots. The fake monorepo has 40,000 steps, with durations × 0.02, outputs × 0.05 and sources × 0.1.
`small-day` is 120 builds of 3,000 steps at 1.2 a second, with durations × 0.5. Its commits land on the trunk ten builds later, one in 50 to a core header.

Each row has all its runs, at `6bd31e91`, or `9debe6f3` for `small-day`. The host was very short of processors in the first of those.

| workload | figures | target |
| --- | --- | --- |
| `small-day`, builds with at most 1,000 new steps: added p50, s | 0.95; 0.24; 0.26 | 0.25: **missed** twice |
| added p99, s | 5.08; 1.18; 1.35 | 0.8: **missed** |
| `main`: cold, s | 25.9; 25.9 | |
| nothing to run, s | 0.10; 0.09 | |
| one edit, added s | 0.22; 0.20 | 0.13: **missed** |
| `listed`, a new client: nothing to run, s | 0.14; 0.14; 0.14 | 0.2: met |
| one file changed, s | 0.22; 0.21; 0.19 | 0.3: met |
| `trivial`, steps a second | 5,846; 5,946 | 7,000: **missed** |
| `chain --steps 400`, ms a hop | 6.8; 6.7 | 5: **missed** |

### Rougher figures

Most are single runs, of somewhat earlier code, on a busy machine. Each link has the method.

| workload | figure | target |
| --- | --- | --- |
| [`warm-storm`](warm-storm.md), 200 builds; `cold-storm`, beyond 1.25 cold builds | 12; 14 s | 7; 5: **missed** |
| [`in-flight`](restarting-with-many-builds.md), 2,000 builds: a cached one; a killed leader; all schedulers restart | 0.17; 3.3; 16 s | 0.3: met; 3 and 10: **missed** |
| [`straggler`](comparing-builders.md): added p99 ÷ that without it | 0.55 to 3.0 | 2: **missed** in two runs of six |
| [`batch`](priorities.md): a normal build's added p99 | 0.2 s; 1.2 and 5.3 on a starved host | 1: met but for those |
| [`speculate`](speculation.md): median total wait | × 0.84 | 0.6: **missed** |
| [A compile's CPU](compared-copies.md) in builder and supervisor | about 7.5 ms | 9: met |
| [A generator](habits.md) on a builder that lacks its 40,000 files; if no builder has lately run it | 0.12; 1.8 s | 0.5: met; **missed** |
| [A one-line edit](edit-loop.md) through a generator, beyond ninja: seven real projects; OpenBLAS | 0.2 to 0.7; 1.3 s | 1: **missed** by one |
| Cold CPU: real projects ÷ ninja's; [a tiny edge](cost-of-an-edge.md) beyond it | 1.15 to 1.5; 18 to 20 ms | 1.2: mostly **missed**; 20: met |
| [A gateway](gateway.md)'s CPU ÷ Buildbarn's, not side by side: a hit by `gatewayload`; a hit and an action under Bazel | 0.3; 0.7 and 1.1 | 0.5: **missed** under Bazel |
| Its look-ups; actions a second, with builders that start no process | 200,000; 7,600 and 10,600 | 100,000: met; 10,000: met once |
| [`quarry ninja`](ninja-quick-builds.md): nothing changed ÷ ninja; one edit, beyond it | 2.0 to 4.7; 0.25 to 1.0 s | 2; 0.3: **missed** |
| [A zone is lost or cut off](cache-roofline.md), under light load | 4.5 s at most | 5: met |

A step that adds a file to one flat directory costs in proportion to that directory.
