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

## After the work, at 10da3d5e

**Neither of two runs has a figure.** The first had seed 31877. After 950 builds its clients' machines ran out of room for their checkouts, since git's objects grow with each commit, and it printed nothing. Give them more than 16 GB.
The second had seed 31878 and followed on the same cluster, so its builders were not cold. Every output was right, and nothing was refused, moved or evaluated again. But **it missed a gate**: 1,175,088 executions for 1,175,047 steps.

All 41 were links or packaging that [waited over a second for their files](bugs/held-up-steps-run-twice.md), on seven machines. The three with the most were idle for their disks 2 to 4% of the time, where no machine of the first table passed 1%. So the kernel had probably dropped pages that the builder still trusted it to have. The run that broke off had three such steps, and the first table none. We do not know whether [the new bookings](keeping-bookings.md), which keep files waiting for longer, or the machines are to blame.

What follows is therefore a finding, and no claim. The 917 small builds added 1.21 s at the median, which is 4.7 times the limit, and 3.42 s at p99. The best added 0.36 s. Half had ended at 175 s, 90% at 272.7 s and the last at 298.6 s, against 173, 271.8 and 298.0 with no added wait.

| phase, ms | limit | mean before | mean now | half | 90% | last | hosts took |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the client hashes | 75 | 195 | 136 | 160 | 175 | 244 | 40 |
| it uploads | 15 | 227 | 73 | 74 | 202 | 309 | 20 |
| accepting and evaluating | 20 | 196 | 82 | 151 | 317 | 582 | 26 |
| waiting for a slot, and the lease's way | 0 | −67 | 151 | 156 | 242 | 272 | |
| staging inputs | 10 | 640 | **313** | 368 | 1,012 | 1,211 | 68 |
| running, beyond the step's duration | 10 | 114 | 86 | 81 | 650 | 1,812 | 19 |
| sealing outputs | 0 | 25 | 71 | 53 | 348 | 538 | 15 |
| storing them | 70 | 209 | 157 | 267 | 488 | 562 | 36 |
| messages | 25 | 252 with recording | 27 | 36 | 92 | 4,950 | 8 |
| recording | 25 | | 35 | 28 | 105 | 249 | 11 |
| the end, and the client's exit | 10 | 102 | 48 | 37 | 99 | 129 | 15 |
| **the added wait of all 917** | **260** | **1,815** | **1,211** | **1,212** | **2,118** | **7,089** | about 260 |

Only the 30 slowest of the sample could be listed in time, so a phase's half and 90% are too high. The wait for a slot rose by about as much as messages and recording fell. Both compare the clocks of different machines, which may differ by that much, so we trust only their sum: 185 ms before, and 213 now. **That hop shows no gain.** The upload had [one question](one-question-for-an-upload.md), which has since been taken back.

| machines, % up to the 90% | in programs | in the kernel | taken by hosts | idle for a disk | idle otherwise | some task waited for a processor | the disk was at work | Mbit/s in; out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| builders' | 15 | 28 | 12 | 1 | 45 | 46 | 7 | 137; 303 |
| cache nodes | 17 | 24 | 12 | 2 | 44 | 30 | 18 | 247; 947 |
| schedulers | 16 | 15 | 14 | 1 | 54 | 13 | 23 | 44; 144 |
| clients' | 6 | 11 | 5 | 0 | 78 | 6 | 0 | 5; 16 |

Staging halved, and the cache nodes sent 28% less, as the model of bookings had said. The changes went in together, and the seeds and machines differ, so the farm does not say what each gave.

**Why the last were last.** The nine slowest lost 4.0 of their 5.5 s to those repeated runs, whose first run counts as messages. Packaging's staging, which was the tail before, took them 66 ms.

## What stands in the way

The targets of 0.5 and 1 s are **missed**. Staging is still the largest phase, at a quarter. The phases probably share a cause: for 46% of the time some task on a builders' machine waits for a processor, since 20 builders and their tunnels share 8 cores, and hosts take an eighth. A herd starts a thousand links in a second there, and the kernel does not know which is critical.
Next we would trace the repeated runs, which are the whole tail. Then come the 210 ms of messages, which need meters on one clock, and storing, which nobody has touched.
