# Starting a rebuild's steps on free processors

## The problem

Day was run on one quiet machine of 32 cores, with 8 builders of 256 slots: `load day --steps 8000 --builds 120 --time-scale 0.25 --slots 256`. Small builds added 2.0 to 2.9 s at the median, and 3.9 to 6.2 s at the 99th percentile.
A throwaway patch logged each step's times at the leader. During a rebuild, a small build's archive of 60 ms spent 320 in its sandbox, and its five hops made up most of the wait.

Samples of the kernel's stacks showed about 50 inits in line for [the mount lock](mount-lock.md), which is handed on one wake-up at a time. Each builder let [a quarter of its processors](urgent-steps.md) start steps at once, and eight builders shared the same 32.
Storing and committing were also five times slower than on an idle machine, although all the rebuild's processes were niced.

## Options

`load hog --steps 8000 --rate 3 --time-scale 0.25 --slots 256`, with 24 to 28 small builds beside a rebuild whose critical path is 9 s. One run each.

| | small builds' added p50; p99, s | the rebuild, s |
| --- | --- | --- |
| 8 starts at once, as it was | 1.60; 2.94 | 11.0 |
| no niceness | 1.27; 3.25 | 10.1 |
| time slices of 0.1 ms for inits | 2.48; 3.77 | 12.3 |
| the same for steps too | 2.32; 4.68 | 12.2 |
| one start at once | 1.08; 1.70 | 10.6 |
| two | 0.86; 1.27 | 10.7 |
| two, with the short slices | 0.75; 1.34 | 9.5 |
| **two, and only while under 40 threads can run** | 0.37; 0.60 | 13.9 |

A second series varied that bound. Its tails are void: in each run one small build lost 6 to 10 s, which stopped once a builder on full processors was no longer taken for a slow one.

| threads that can run, on 32 cores | no bound | 72 | 48 | 34 |
| --- | --- | --- | --- | --- |
| small builds' added p50, s | 1.70 | 1.36 | 0.82 | 0.42 |
| the rebuild, s | 16.4 | 16.1 | 17.7 | 18.3 |

## The choice

Two starts at once cost nothing, so that always holds. Waiting for a free processor costs the rebuild up to 30%, so the leader asks for it only while a small build is at work. A cold build alone, and a storm of large ones, never wait.

The run queue in `/proc/loadavg` is the whole machine's, so builders that share one need not know of each other. But it also counts other programs, perhaps on other processors. So a turn waits at most 50 ms,
which still starts 40 steps a second on each builder. One with 32 slots needs 11 for real compiles.

## What it did for Day

On the small Day above, with other seeds and with the other changes up to 96470c6, the median fell from 2.0 to 2.9 s to 0.5 to 0.9 s. The 99th percentile hardly moved: from 3.9 to 6.2 s, to 4.1 to 5.1 s.
The slowest large build went from 7 to 14 s beyond its bound to 13 to 18 s. I did not trace that tail. Small builds that wait for a rebuild's steps are the first suspect, since those steps give way too.

## Wrong guesses

**That niced readers of the lock held it up.** Without niceness the tail was no better.

**That short slices would let a woken holder run at once.** With a long line they made it worse, and with a short one the gain was within the noise.

I first measured this beside other work on the same kernel, on cores of my own. That showed nothing of use: the cores were half idle and the build four times slower, probably since the lock is the whole machine's.

## Deleted

Compiles [no longer mount anything](compared-copies.md), and pacing spreads most rebuilds. So both the two starts at once and the wait were measured again, on 32 quiet cores, with and without in turn.

| small builds' added wait, s | with | without |
| --- | --- | --- |
| the hog above, p50 | 0.23; 0.21; 0.25 | 0.19; 0.20; 0.31 |
| p99 | 1.23; 0.54; 1.39 | 0.59; 0.65; 1.03 |
| with `--time-scale 0.1`, p99 | 2.19; 2.29; 2.19 | 2.42; 3.39; 2.21 |

One workload is better without them and one worse, by no more than runs differ. So they are gone, and only the dispatcher decides when a step starts.

Small builds now lose their time in configure, probably since each of its calls to FUSE waits behind staging, which is not niced. Eight builders on 32 cores let 256 threads stage at once.
So staging gets half of a builder's processors, and `quarry up` gives a builder twice its share of the cores in place of eight times. Together, with `--time-scale 0.1`, p99 went from 4.3, 2.7 and 4.7 s to 2.3, 1.2 and 4.2 s.
The host was disturbed in three of those six runs, so trust only the direction. What fewer threads cost a lone generator's sealing was not measured.
