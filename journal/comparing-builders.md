# Comparing builders with each other

## The problem

[The first rule](stragglers.md) called each run late or not, and forgave up to 10 s while most builders' processors were full. That failed both ways.

- On full processors a slow builder was found late or never, and its steps got no backup: that needed another builder with nothing overdue. A real farm's processors are full whenever it is busy.
- One builder's full processor forgave nothing. On a builder of one core, a heavy step can stall the others for seconds, which earned them backups without any fault.

## The rule

A run's *slowness* is log₂ of its time over its usual one, each with 0.2 s added. A builder's is the mean of its latest runs', and the pool's is the median of the builders'.
A builder rests when it is 2.5 times slower than its pool, and twice as slow as usual. Load that slows all alike moves the median, so resting needs no excuse at all.

A needless rest costs little, but a needless backup breaks a promise. So only backups keep an excuse, and it now goes by the builder's own processors.
Time during which those were full does not count, up to three times the most that a run on another builder has lately lost. That is at least 10 s, but for a straggler among builders that are as full.
A rested builder's processors soon come free, so the excuse ends by itself.

## The options, in a model

`crowd`, in the dispatcher's tests, has 4 or 8 builders on full processors, and steps with a median of 0.34 s. Each run gains a random delay, and each builder stalls for as long every 10 s.
Each cell sums ten seeds. The first three figures are with a builder that turns ten times slower for a minute: seconds until it rests, runs in which it never does, and backups. The last two are without it: builders rested, and backups.

| mean delay | 0.4 s | 1.2 s | 2 s | 4 s |
| --- | --- | --- | --- | --- |
| the first rule | 15, 0, 65; 0, 0 | 19, 0, 1; 0, 0 | 23, 0, 0; 2, 0 | 29, 4, 0; 8, 0 |
| slowness over 10 s; twice the others' loss is excused, up to 10 s | 17, 0, 69; 0, 0 | 26, 1, 39; 0, 0 | 22, 0, 36; 3, 6 | 29, 1, 65; 9, 96 |
| over 3 s | 6, 0, 72; 0, 0 | 9, 0, 37; 7, 0 | 8, 0, 53; 18, 10 | 15, 1, 99; 32, 65 |
| over 5 s, and up to a minute is excused | 9, 0, 67; 0, 0 | 13, 1, 31; 1, 0 | 14, 0, 29; 11, 2 | 18, 1, 2; 25, 0 |
| **and three times the loss; a raised vote has its whole weight** | 9, 0, 60; 0, 0 | 13, 1, 19; 2, 0 | 17, 0, 17; 7, 0 | 23, 0, 2; 15, 0 |

So it finds a slow builder sooner, and backs its steps up under loads where the first rule did not. It also rests sound builders more often, once delays are several times the steps' own length.

**A wrong guess: that a better statistic would be quicker.** Over the same 10 s it was no quicker. A slow builder is soon full, gets few new steps, and so casts few votes against its long good record. The window decides.

## Found on the way

- Any slow run on a sound builder let every later run on the straggler double the step's usual time. Now each rise needs another builder than the last.
- A new leader never learnt that an adopted step's process had begun, so such a step had no vote and no backup. Builders now say so on each new stream.
- A restarted builder is the emptiest, and got the steps too short to have had a stake. A step of 60 ms costs its build 0.5 s there. Those have a stake now, and a process that has never been on time counts as four times the risk.
  `load straggler` restarts its builder to slow it, so it gains from this. A builder that turns slow while it runs does not.
- Odds of one in 32 suit a small pool. Among 1,000 builders, the first four to be punctual after a cold build each got 24 steps of one edit, to start on one core. The odds are now one in the pool's size, and none gets more than four.
  Counting 8 ms of a core for each start made that two, but split steps that share headers, and was not kept.

## The fleet's targets, taken again

The workloads now probe the slow builder first, and fail if any step there is quick. All runs were on five cores of a machine whose load was 70 to 140, so they are noisy.

| seeds 5; 6; 7 | seconds | aim |
| --- | --- | --- |
| `load straggler`, added p99 with ÷ without (1988164f) | 3.45 ÷ 1.41; 0.44 ÷ 0.80; 1.14 ÷ 0.79 | a ratio of 2 |
| again (f9078bc7) | 7.55 ÷ 4.03; 2.42 ÷ 0.82; 0.41 ÷ 0.34 | |
| `load batch`, added p99 | 0.20; 0.18; 0.18 | 1 |
| the runbook's upgrade: the longest build, where the median takes 0.36 | 0.44; 1.17; 0.43 | 3 more |

So the straggler's aim is not met in every run. Seed 5 fills those cores in its second half. In seed 6's miss, the two worst builds began in the first two seconds, and look like steps that waited for a backup.
An attempt to run four of these clusters at once on 32 other cores met a host that was short of processors. The stragglers' runs and one of `batch` timed out, and the other two gave 5.25 and 1.19 s.

`small-hard-day --seed 5` failed no build. With 200 builds on 32 cores the engineers' added p99 was 6.5 s, and 1.2 s after the first 30 s. The slow builder rested after 5 s. With 120 builds of 500 steps on five cores it was 2.0 s.

**The waits after a zone's loss** were traced in that second run, by logging each lease that came over a second late. Those of 6 to 8 s came before the loss too. No slot was free, batch was down to its tenth, and over 1,500 steps stood in line for 240 slots.
Nothing was changed for them.

**Backups while builders starve.** A checker that counts every extra run saw four, in a run that starved one builder of three at some times and all at others. Each left that one builder, at least 10 s into its starving. None came while all were starved.
