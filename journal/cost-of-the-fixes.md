# What the fixes cost on the small Day

The fixes between `da274770` (before) and `7118342b` (after) add no wait that three runs of each can show. Builders probably use 0.7 to 1 ms more CPU a step, and the peak scheduler memory is 16 MiB higher.

## The method

The commits ran alternately, without a warm-up, on a virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else. Its host was shared. `tools/load` and `tools/faketool` are the same in both commits. Nothing was tuned.

```sh
CGO_ENABLED=0 go build -o quarry ./cmd/quarry
CGO_ENABLED=0 go build -o load ./tools/load
CGO_ENABLED=0 go build -o faketool ./tools/faketool
./load small-day --seed 5 --quarry $PWD/quarry --tool $PWD/faketool
```

## Every run

Added wait is that of the 115 builds, out of 120, with at most 1,000 new steps. The columns from clients to "steps and all else" are CPU in ms a step. Host wait is how long the machine's processors waited for the host's, summed over the whole command.

| run | commit | added p50, s | added p99, s | executions / distinct steps | clients | builders | caches | schedulers | steps and all else | peak scheduler memory, MiB | host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 0.291 | 0.393 | 21,259 / 21,259 | 1.37 | 13.85 | 8.11 | 5.44 | 8.40 | 265 | 23 |
| 2 | after | 0.326 | 0.608 | 21,259 / 21,259 | 1.39 | 13.84 | 6.56 | 5.38 | 6.46 | 284 | 268 |
| 3 | before | 0.255 | 0.444 | 21,259 / 21,259 | 1.29 | 12.40 | 6.40 | 5.36 | 6.59 | 272 | 88 |
| 4 | after | 0.246 | 0.325 | 21,259 / 21,259 | 1.27 | 13.12 | 6.46 | 5.44 | 6.29 | 281 | 24 |
| 5 | before | 0.240 | 0.356 | 21,259 / 21,259 | 1.22 | 11.94 | 6.23 | 5.25 | 6.10 | 264 | 11 |
| 6 | after | 0.253 | 0.347 | 21,259 / 21,259 | 1.26 | 12.99 | 6.41 | 5.48 | 6.42 | 278 | 18 |
| median | before | 0.255 | 0.393 | | 1.29 | 12.40 | 6.40 | 5.36 | 6.59 | 265 | 23 |
| median | after | 0.253 | 0.347 | | 1.27 | 13.12 | 6.46 | 5.44 | 6.42 | 281 | 24 |

## What they show

- No build was wrong, failed or unfinished, and executions equal distinct steps in every run.
- The median p99 is lower after the fixes, but the ranges overlap, so this counts as no gain.
- The builders' median CPU is 6% higher. That is inside the earlier commit's range, but only because of run 1. The last two pairs differ by 6% and 9%, and their cold base builds by 9% and 15% (17.47 to 19.06 and 16.74 to 19.24 ms a step). No profile was taken.
- The peak scheduler memory is 6% higher, and the ranges do not overlap.
- The other roles' medians differ by less than 2%.

## Two odd runs

Run 1 was the first on a fresh machine. It took 208 s against 186 to 189 s for the others, and its base build cost the builders 39 ms a step against 17 to 19.

Run 2 has the worst p99 and by far the most host wait. The host is the likely cause, but the wait was not recorded over time, so that is unproven.
