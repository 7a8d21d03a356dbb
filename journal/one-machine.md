# Figures on one machine

[Performance](../docs/performance.md) has the present figures, which are those of 96470c6 beside 005dc80. The later sections here are those of the second version, with the targets of its time.

## The third version, beside the second

The small workloads ran at 0fa646f, and the storms, `headers` and `in-flight` at 9f56f6f, beside f08a7e6, on a host that was short of processors.

| workload | second | third | target |
| --- | --- | --- | --- |
| `trivial`, steps a second | 2,275; 5,370; 2,363 | 1,641; 1,910; 1,793 | 4,500: **missed** |
| `chain --steps 400`, ms a hop | 5.7; 5.5; 5.7 | 6.1; 6.4; 7.04 | 7: **missed** in one run |
| `listed`: a new client, nothing to run, ms | 173; 184; 162 | 170; 184 | 200: met |
| a new client, one file changed | 257; 259; 275 | 230; 272 | 300: met |
| the same checkout, nothing to run | 169; 175; 169 | 181; 209 | |
| the same checkout, one file changed | 272; 263; 269 | 270; 309 | |
| `flat`: 4,000 steps that each add a file to one directory, cold, s | 5.4; 5.6; 6.2 | 1.6; 3.1; 2.5 | |
| `tools/schedload -builds 3`: the scheduler alone, with 1,000 builders that start no process, steps a second | 30,099; 31,694; 25,545 | 35,906; 28,769; 26,293 | 35,000: **missed** in two |

| workload | second | third | target |
| --- | --- | --- | --- |
| `warm-storm`, 200 builds: all done in | 12.5 s | 16.4 s | 7 s: **missed** |
| `cold-storm`, 200 builds: all done in | 47.3 s | 56.2 s | |
| beyond 1.25 × one cold build, which took 23 s | 18.9 s | 27.9 s | 5 s: **missed** |
| a scheduler's memory in it | 1,923 MiB | 977 MiB | 2 GiB: met |
| `headers`: 40,000 steps that list 210 headers each, nothing to run | not measured | 4.5 s | 2 s: **missed** |
| the client's memory in it | not measured | 1,464 MiB | 1 GiB: **missed** |

## What those left open

- **The storms got slower**, in one run each. Builders and steps used 281 CPU seconds in place of 184 in the warm one, and 1,012 in place of 819 in the cold one. The cause was not traced.
  Schedulers used about as much as before.
- **`trivial` was slower in all three alternate runs**, yet it gave 4,158 to 5,443 steps a second when run alone at bd06bcd. Each alternate run followed other workloads on the same disk.
  Whether that, the host or the program is the cause was not established.
- **`headers` did not finish within 100 s** in three runs, two of them of f08a7e6. With more time, the cold build took 88 s. The build with nothing to run began while builders
  were still using 25 CPU seconds, and its client used 10.
- **`in-flight` was at build 1,166 when it was stopped.** With 200 builds, earlier and on a busy machine, the slowest of five cached builds took 0.44 s.

## Beside the baseline, alternately

The baseline is the tag `baseline`, and now is 48542f4. Each cell has all three runs, and the gain compares their medians.

| workload | baseline | now | gain | target |
| --- | --- | --- | --- | --- |
| `trivial --steps 16000`, steps a second | 2,910; 3,030; 2,740 | 4,975; 5,373; 5,239 | 1.8 × | 2,100: met |
| `chain --steps 400`, ms a hop | 6.29; 6.29; 6.58 | 6.05; 5.41; 5.79 | 1.1 × | 7: met |
| `listed`, 40,000 steps: a new client, nothing to run, ms | 437; 425; 442 | 132; 148; 142 | 3.1 × | 650: met |
| a new client, one file changed | 536; 485; 610 | 224; 240; 227 | 2.4 × | 800: met |
| the same checkout, nothing to run | 415; 387; 575 | 150; 143; 138 | 2.9 × | 410: met |
| the same checkout, one file changed | 461; 563; 530 | 223; 246; 212 | 2.4 × | 700: met |
| `main --steps 8000`, cold, s | 8.3; 8.4; 9.3 | 6.8; 6.4; 5.9 | 1.3 × | |
| the same, unchanged, added ms | 86; 76; 87 | 52; 50; 37 | 1.7 × | |
| after a comment edit | 253; 282; 300 | 120; 121; 88 | 2.4 × | |
| after a real edit | 179; 178; 216 | 146; 131; 128 | 1.4 × | |

The scheduler alone, with 1,000 builders that start no process (`tools/schedload --builds 3`), moved 36,275 to 40,167 steps a second at 5c412a6, against a target of 20,000.

A new cluster retains nothing on its first day, so these runs leave out one cost of [retention](../docs/retention.md): about 0.4 s for the first
40,000-step build of each day, and for the first after a failover.

## Storms and Day

The baseline's [own runs](baseline.md) of these were not side by side, so they give no ratio.

| workload | figure | target |
| --- | --- | --- |
| `warm-storm`, 200 builds, one run at f8db1cb | all done in 10.4 s; scheduler 485 MiB | 20 s: met |
| `cold-storm`, 200 builds, two runs at f8db1cb on a starved host | 62.8 and 51.8 s, or 1.25 × one build + 15.7 and 19.8 s; scheduler 1,794 and 1,975 MiB | + 20 s and 4 GiB: met, with no margin |
| one cold build, at f8db1cb | 21.3 s; 25.6 and 37.7 s on a starved host | |
| `day --steps 8000 --builds 100 --rate 2 --lag 1000`, three runs at 886f8f4 | added p50 0.22, 0.19 and 0.19 s; small builds' p99 2.3, 2.5 and 1.6 s | p99 **missed** in two |

Both storms are bound by CPU. In the warm one, a client's hashing takes 0.6 s of each build's 1.5 s. Day's slow builds are those that start while
the rebuild after a core header has every core.

With the dashboard polled, every node scraped each 2 s, and a retention of only 28 s, the same three Days had a median of 0.30, 0.20 and 0.20 s. That is 5 to 34% more,
which **misses** the aim of 5%. Those runs could not make their last check of outputs, because the build had been forgotten.

## 0.6 and 0.7 beside 0.4

Each release ran alternately with 0.4 on a machine that ran nothing else, under its own `tools/load --seed 5`. The cells have every run that ended: 0.6's series met a time limit, and the other filled its disk with kept data.
0.7 was measured at `00bd3120`, which differs from the release only in how `quarry ninja` guards edits.

| workload | 0.4, both series | 0.6 | 0.7 |
| --- | --- | --- | --- |
| the small Day: added p99, s | 3.4; 2.4; 2.7; 3.0; 3.0 | 5.9; 5.1 | 5.9 |
| `trivial`, steps a second | 5,045; 5,529; 5,581; 5,888; 4,578 | 3,411; 3,335 | 3,714 |
| `cold-storm --slots 32`: all done in, s | 70.6; 65.6; 53.4; 58.3 | 57.0; 74.6 | 64.3 |
| `project` on GoogleTest 1.12 with its tests and samples: cold, ÷ ninja's time | 1.33; 1.44; 1.39; 1.42 | 1.43; 1.23 | 1.37 |
| its second checkout, s | 25.1; 28.4; 25.8; 25.9 | 24.8; 23.6 | 26.7 |

So `trivial` misses its target of 4,500, and the small Day's p99 has about doubled. In an earlier series, a hop of `chain --steps 400` took 8.4, 6.5 and 8.5 ms at `bab99b1`, against 5.4, 6.5 and 6.2 and a target of 7.
The ledger syncs twice for each write, and builders copy inputs, measure every run and listen for signals; what each of those costs was not told apart.

That small Day was `day --steps 8000 --builds 120 --time-scale 0.25 --slots 256`.
