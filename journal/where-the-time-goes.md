# Where Day's time goes

## The question for the first table

**On 1,000 real builders, what does Day add, how far is that from the hardware's limit, and what do the machines wait for?** One machine has no round trips, capped disks or cold builders, and cannot hold a full Day. So it is [the farm of 600 cores](day-on-a-farm.md) again, with a new seed, for about 14 minutes.

    load day --seed 20417 --time-scale 1 --source-scale 1 --output-scale 1 --compressible --checkouts 36 --spread

Five schedulers of 8 cores, of which three vote, 24 cache nodes of 4, eight clients' machines of 8, and 1,000 builders on 50 machines of 8. A round trip takes 2 ms, through tunnels that use the machines' own cores. The disks of schedulers and cache nodes do 3,000 operations and 125 MiB a second.

## The limit

A build's chain is its client and five steps: configure, a compile, an archive, a link and packaging. We take a sync as 1 ms, and assume that every builder already has all inputs but the new ones.

| what no design with these promises can avoid | counted as | ms |
| --- | --- | --- |
| reading and hashing 46,000 files, 300 MB | 6 µs a file and 1.5 GB/s, on each of 8 cores | 60 |
| connecting, uploading, accepting, fetching recipes, and ending | 20 round trips and 4 syncs | 45 |
| five hops: store, record, want, lease, fetch | 6 round trips and 3 syncs each | 75 |
| writing the archive and the program | 3.5 MB each at 125 MiB/s | 55 |
| starting six processes | 15 ms for the client, and 2 for each step | 25 |
| **in all** | | **260** |

## Before the work, at 2b72d2e6

**Every gate passed**, and each of 1,245,568 steps ran once. Nothing was refused, and no machine was dropped. The 896 builds with at most 1,000 new steps added **1.81 s at the median, which is 7 times the limit, and 5.04 s at p99**. The best added 0.43 s.
Release 0.10 had 1.44 and 4.74 s in one run, with another seed on other machines, so this does not say whether the fixes since have cost time.

Builds arrive for 250 s, so the run's own length says little. Half had ended at 170 s, 90% at 272 s and the last at 297.5 s. With no added wait that would be 168, 270 and 296.2 s.

A phase is summed over a build's chain. The limit's column divides the 260 ms. The last column is an estimate: the mean times the share of the busy time that hosts took on the machines that do that phase. It is part of the other figures, and is not taken off.

| phase, ms | limit | mean of the 20 builds around the median | half | 90% | last | hosts took |
| --- | --- | --- | --- | --- | --- | --- |
| the client hashes | 75 | 195 | 151 | 253 | 347 | 62 |
| it uploads | 15 | 227 | 279 | 782 | 1,098 | 45 |
| accepting and evaluating | 20 | 196 | 213 | 1,055 | 5,038 | 68 |
| waiting for a slot | 0 | −67 | −18 | 38 | 52 | |
| staging inputs | 10 | **640** | 591 | 1,160 | 1,604 | 134 |
| running, beyond the step's duration | 10 | 114 | 103 | 464 | 3,852 | 24 |
| sealing outputs | 0 | 25 | 27 | 80 | 240 | 5 |
| storing them | 70 | 209 | 254 | 450 | 945 | 41 |
| messages and recording | 50 | 252 | 257 | 518 | 1,448 | 88 |
| the end, and the client's exit | 10 | 102 | 83 | 149 | 1,730 | 35 |
| **the added wait of all 896** | **260** | **1,815** | **1,814** | **2,670** | **7,238** | about 500 |

Half, 90% and last are of 48 builds at equal distances in the order of their waits, which is as many as could be listed in 30 s. A negative wait for a slot is a step that another build had started. Phases include slack, so they add up to a little more than the wait.

Up to the 90%, in per cent of each machine's time:

| machines | in programs | in the kernel, tunnels included | taken by hosts | idle for a disk | idle otherwise | some task waited for a processor | the disk was at work | Mbit/s in; out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| builders' | 17 | 32 | 13 | 0 | 37 | **54** | 7 | 195; 327 |
| cache nodes | 21 | 28 | 12 | 2 | 37 | **37** | 19 | 263; 1,310 |
| schedulers | 15 | 15 | 16 | 1 | 52 | 15 | 22 | 46; 149 |
| clients' | 6 | 11 | 8 | 0 | 74 | 7 | 0 | 5; 15 |

So nothing waits for a disk or a slot, and no scheduler's loop was over a third busy. But the machines are less idle than their means suggest. Builders' machines peaked at 92%, cache nodes at 84%, and for half of the time some task of a builders' machine waited for its one processor. Cache nodes sent 31 Gbit/s in all, which is about 1 GB for each build.

**Why the last were last.** Of the eight slowest builds' 5.6 s, 1.9 s was the staging of packaging's 330 MB, and 0.5 s its run. They came at the very start, on cold builders, and in the herds that end a rebuild. That is more work, and waiting for others' fetches. There was no fault. Four builders' machines lost 35 to 45% to their hosts, and builders were rested as slow 27 times.

**What we chose.** Staging first, with configure's 307 ms and the tail. Then recording and the client, and the evaluators for capacity.

## The questions for the second run

Staging, recording, the upload and the schedulers' queues have all changed. **Does Day still pass its gates, and which phases fell?** It is the same farm, with a new seed.
Its five schedulers and some of its other machines then answer what one machine cannot: **with 1,000 stand-ins, what is the capacity, and what happens at twice that for five minutes?**
