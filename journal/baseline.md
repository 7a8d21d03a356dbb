# Baseline

The tag `baseline` (`a487d6ac613ec3f805c8b4870919a909778029b2`) is the first whole version, with no tuning. Later
changes are compared with these figures. Each is from one run with its own seed, so a small difference means nothing.

## Machine and scales

An otherwise idle machine: a virtual machine with 32 cores (AMD EPYC), 125 GiB, Linux 6.18.44, ext4 and Go 1.26.8, as
root. It holds the clients and the whole cluster: 3 schedulers, 3 caches and 8 builders with 256 slots in all.

The fake monorepo has about 45,900 files and 39,900 steps, with durations × 0.02, outputs × 0.05 and sources × 0.1.
Configure counts as 117 to 122 ms, its time alone outside Quarry. `trivial`, `chain` and `listed` run one `cp` a step.

## Commands

```sh
git checkout baseline
go run ./tools/load main --seed 473457743
go run ./tools/load trivial --seed 561698659
go run ./tools/load chain --seed 719293477
go run ./tools/load listed
go run ./tools/load warm-storm --seed 862188489
go run ./tools/load day --builds 300
go run ./tools/load hog --seed 3680657878
go run ./tools/load day --builds 120 --fault kill-leader --seed 1875296817
```

The runs used programs built beforehand with `CGO_ENABLED=0` and passed as `--quarry` and `--tool`. The driver drew the
seeds; those of `listed` and `day --builds 300` were not kept.

## Figures

Every run that ended passed the driver's gates. Added wait is the wait less the critical path of the steps that had to run.

| workload | figure |
| --- | --- |
| `main`, cold | 39,950 steps in 39.682 s; critical path 0.894 s, work ÷ slots 8.371 s |
| `main`, repeat | no step, 0.235 s |
| `main`, comment edit | 2 steps in 1.237 s, added 1.110 s |
| `main`, real edit | 7 steps in 0.630 s, added 0.461 s |
| `trivial` | 40,000 steps in 12.053 s: 3,319 a second |
| `chain` | 1,000 steps in 5.643 s: 5.64 ms a hop |
| `listed`, new client | no change 0.356 s, one file changed 0.434 s (medians of three builds) |
| `listed`, same checkout | no change 0.349 s, one file changed 0.434 s (medians of three builds) |
| `warm-storm` | 200 builds done in 20.935 s; added p50 19.770, p99 20.573, max 20.604 s; 1,777 executions for 1,777 distinct steps |
| `day --builds 300` | **no figure**: stopped at a limit of 420 s, set-up included |
| `hog` | 40 small builds added p50 3.076, p99 and max 10.541 s; the hog ran 39,763 steps in 41.6 s; 40,158 executions for 40,158 distinct steps |
| `day --builds 120 --fault kill-leader` | leader killed at 14.7 s; all done in 100.2 s; 90,927 executions for 90,927 distinct steps |
| the same, 116 builds of at most 1,000 new steps | added p50 4.148, p99 7.659, max 7.747 s |
| the same, 4 larger builds | (wait − 2 s) ÷ max(critical path, work ÷ slots): p50 10.189, max 18.185 |

CPU seconds, and the peak memory of the largest scheduler:

| workload | clients | schedulers | caches | builders and steps | memory, MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| `main`, cold | 2.5 | 30.1 | 56.0 | 745.9 | 241 |
| `main`, repeat | 0.8 | 0.3 | 0.2 | 0.0 | 259 |
| `main`, comment edit | 0.8 | 0.4 | 0.7 | 4.4 | 266 |
| `main`, real edit | 0.8 | 0.3 | 0.3 | 0.7 | 266 |
| `trivial` | 1.5 | 12.9 | 20.0 | 241.0 | 253 |
| `chain` | 0.1 | 4.4 | 1.7 | 6.6 | 48 |
| `warm-storm` | 236.7 | 39.7 | 14.4 | 330.1 | 543 |
| `hog` | 32.6 | 33.8 | 41.1 | 891.6 | 415 |
| `day --builds 120 --fault kill-leader` | 109.4 | 48.7 (undercounts: one was killed) | 95.3 | 2,077.3 | 1,307 |

## On a busy machine

The same commit on a shared 32-core machine with a load average above 100. These show correctness; the times do not
compare with those above.

| command | result |
| --- | --- |
| `go run ./tools/load cold-storm` (200 builds × 40,000 steps) | all correct; 41,769 executions for 41,769 distinct steps; all done in 92.7 s against 42.2 s for one cold build; peak scheduler memory 4,928 MiB |
| `go run ./tools/load cold-storm --builds 8 --fault kill-leader,kill-builder,kill-cache --fault-after 15s` | all correct; 80.1 s against 58.6 s |

## What the figures say

- **Builders take most of the CPU.** With their steps they use 89% of a cold build's CPU: 18.7 ms a step, and 6.0 ms
  for a trivial one. The four cold builds took 37.2 to 43.6 s, about 1,000 steps a second.
- **Day at 4 builds a second overloads this machine.** The 120 builds brought 90,927 new steps in about 30 s, three times
  what a cold build gets through. That run mixes queueing with the failover, and does not show what the failover costs.
- **The 300 builds probably ran out of time for the same reason.** The run kept 22 cores busy on average. Its output was
  lost in a pipe's buffer, so a stuck build is not ruled out. `hog` and the failover ran after it, on the same machine,
  and nothing checked for files or processes that it left.
- **Clients are 38% of the warm storm's CPU**, 1.2 s each, and builders with their steps are 53%.
