# What the fixes cost on the small Day

Between `da274770` (before) and `96c191e2` (after), the builders' median CPU rose by 2.4 ms a step (21%), and the peak scheduler memory by 19 MiB. The median p99 of added wait rose by 54 ms, which three runs of each cannot tell from the host's noise. No run of a step was void.

## The method

The commits ran alternately, without a warm-up, on a virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else. Its host was shared. `tools/load` and `tools/faketool` are the same in both commits. Nothing was tuned.

```sh
CGO_ENABLED=0 go build -o quarry ./cmd/quarry
CGO_ENABLED=0 go build -o load ./tools/load
CGO_ENABLED=0 go build -o faketool ./tools/faketool
./load small-day --seed 5 --quarry $PWD/quarry --tool $PWD/faketool --keep
```

`--keep` leaves the nodes' logs. Void runs are the lines in them with `running a step again`, `handing back a step` or `dropping a run`, those of the base build included.

## Every run

Added wait is that of the 115 builds, out of 120, with at most 1,000 new steps. The columns from clients to "steps and all else" are CPU in ms a step. Host wait is how long the machine's processors waited for the host's, summed over the whole command.

| run | commit | added p50, s | added p99, s | executions / distinct steps | void runs | clients | builders | caches | schedulers | steps and all else | peak scheduler memory, MiB | host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 0.255 | 0.355 | 21,259 / 21,259 | 0 | 1.29 | 12.71 | 7.41 | 5.01 | 8.38 | 273 | 8 |
| 2 | after | 0.248 | 0.375 | 21,259 / 21,259 | 0 | 1.28 | 13.95 | 6.31 | 5.39 | 6.66 | 285 | 47 |
| 3 | before | 0.224 | 0.321 | 21,259 / 21,259 | 0 | 1.16 | 11.54 | 5.92 | 5.15 | 6.14 | 263 | 22 |
| 4 | after | 0.227 | 0.337 | 21,259 / 21,259 | 0 | 1.23 | 13.32 | 5.96 | 5.13 | 6.38 | 285 | 12 |
| 5 | before | 0.224 | 0.317 | 21,259 / 21,259 | 0 | 1.18 | 11.54 | 5.96 | 5.01 | 5.87 | 266 | 8 |
| 6 | after | 0.256 | 0.396 | 21,259 / 21,259 | 0 | 1.30 | 14.27 | 6.45 | 5.47 | 7.16 | 313 | 41 |
| median | before | 0.224 | 0.321 | | 0 | 1.18 | 11.54 | 5.96 | 5.01 | 6.14 | 266 | 8 |
| median | after | 0.248 | 0.375 | | 0 | 1.28 | 13.95 | 6.31 | 5.39 | 6.66 | 285 | 41 |

## What they show

- No build was wrong, failed or unfinished, and executions equal distinct steps in every run.
- The builders' median CPU is 21% higher, and the ranges do not overlap. Run 4, which had little host wait, is 15% above runs 3 and 5. The cold base build cost them 19.04 to 20.18 ms a step, against 17.72 and 17.37 in those two runs. No profile was taken.
- The peak scheduler memory is 7% higher, and the ranges do not overlap.
- The median p50 is 24 ms higher, and the median p99 54 ms (17%). The ranges overlap, but the p99 is higher in each pair, by 20, 16 and 79 ms, so a small cost is possible.
- The other roles' medians are 6 to 8% higher, and their ranges overlap.

## Odd runs

Run 1 was the first on a fresh machine. It took 260 s against 240 to 245 s for the others, and its base build cost the builders 36 ms a step against 17 to 20.

Runs 2 and 6, both after the fixes, have the worst p99 and the most host wait. So the medians may overstate the cost, but the wait was not recorded over time, and that is unproven.

## Part of the way

The same comparison was made at `7118342b`, which has only the earlier fixes, on another machine of that kind. Void runs were not counted. These are its medians:

| commit | added p50, s | added p99, s | builders, ms a step | peak scheduler memory, MiB | host wait, s |
| --- | --- | --- | --- | --- | --- |
| `da274770` | 0.255 | 0.393 | 12.40 | 265 | 23 |
| `7118342b` | 0.253 | 0.347 | 13.12 | 281 | 24 |

The builders then used 0.7 to 1 ms more a step, so the later fixes have probably added to that. The median p99 of `da274770` itself differs by 72 ms between the two measurements.

## What was won back, at b1087555

These are three alternating runs on a quiet machine of 32 cores, with seed 5531.

| | 0.9, at 6021fa1d | b1087555 |
| --- | --- | --- |
| `main`: a cold build of 40,000 steps, s | 34.6; 33.2; 33.4 | 23.1; 22.5; 23.4 |
| one edit, added s | 0.180; 0.171; 0.156 | 0.136; 0.150; 0.133 |
| nothing to run, s | 0.11; 0.11; 0.09 | 0.24; 0.16; 0.20 |
| `stand-in-day --rate 14 --builds 280 --time-scale 0.3`: added p50, s | 1.50; 1.20; 1.06 | 0.18; 0.16; 0.19 |
| its added p99, s | 5.65; 5.08; 5.16 | 0.57; 0.34; 0.33 |

A build with nothing to run had become slower.
