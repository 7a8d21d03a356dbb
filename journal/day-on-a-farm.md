# Day on 1,000 builders

**The problem.** The small Day met its target on a calm machine. But its packaging step is small, its builders are few and always warm, and its rebuilds end before the next begins. [Three questions](hard-day.md#the-questions-for-1000-builders) needed separate machines.
The plan was to ask them only once the idle build and the storms met their targets. They did not, and we asked anyway, since the main figure would otherwise have stayed unknown. We should have asked much sooner.

**The farm.** Twenty builders of 32 slots share each of 50 virtual machines of 8 cores, each pinned to one core, with 870 MiB of cache. There are 3 schedulers of 8 cores, 24 cache nodes of 4 in three zones, and 8 client machines.
Traffic goes through tunnels on the machines' own cores, and a round trip takes 2 ms.

    load day --seed 11 --time-scale 1 --source-scale 1 --output-scale 1 --compressible --checkouts 36

## The first run, at 2564edc8

The 896 builds with at most 1,000 new steps added **5.7 s at the median, and 25.7 s at the 99th percentile**. The run also missed a gate: without any fault, 49 steps got a backup. So it has no figure, only findings.

| finding | evidence |
| --- | --- |
| Builds end in herds. | 906 of 1,000 inherited an open rebuild. Dozens then get their last program at one instant, and each packs its own 330 MB. The other 94 added 0.8 and 2.6 s. |
| Packaging was most of the wait. | Alone it runs for 2.03 s. Here it mostly waited up to 4 s to start, and ran for up to 9. Several on one builder ran for 25. |
| The client added 0.5 to 0.6 s. | It spent 1.2 s of CPU on a checkout of 300 MB. |
| Configure lost up to 1 s in about a quarter of the sampled builds. | Probably on cold builders. |
| Writing fetched blobs was a quarter of the builders' CPU. | That is more than hashing and decompressing together. |
| `quarry timeline` was blind. | It had lost the timings of 134 of 144 builds. |

Builders' machines were about 70% busy, as were the caches', and disks were no limit.

**What went wrong in the running.** One machine's 20 builders had another system image, for a reason that we did not find, so 980 did the work. The script waited 400 s for them.
And `load` printed nothing in the minute after the last build, so the figures come from its CSV, and its verdict on the outputs was never seen.

**The question for the next run.** With those mended, is the p99 under 1 s, and if not, in which phase is the rest?

## The second run, at c7bb90fa

This had the same seed, and `--page-in`, which reads each checkout into memory before its build, as a new one is. Those builds added **1.31 s and 2.74 s**, and every gate passed: 1,250,230 executions for as many steps. Again 20 builders had another image: their machine's tmpfs lists in another order.
Over a tenth of the added waits were negative, which showed a fault in the oracle: it missed that a later build can start a shared step first. Mended, the figures are **1.44 s and 2.82 s**. Every Day and small Day before f63e5642 was flattered in that way.
The changes went in together, so the farm does not say what each gave. [A model](herds.md) does for the largest.

No one phase was left to blame. Acceptance, evaluation, recording and the client's exit rose together, by 0.1 to 0.4 s each, which points at the leader's one loop. Storing a program took up to 0.4 s.
The three worst builds had a step paced for 10 to 14 s, though a generator waited for it.

At 4 builds a second the p99 is thus over 2 s, so this farm has no capacity by the target's measure. With a core for each builder, does 10 a second stay under it, and what is full then? That run and Hard Day share one larger farm.

## Hard Day, at b0cbfb85

This farm had a core for each builder, cache nodes of 8 cores, and 16 clients. It stood idle for about twelve minutes by our own delays, so **the capacity was not run**.

    load hard-day --hold --seed 13 --compressible --linked --checkouts 80

Durations were × 0.39. A fifth of the builders were replaced at 60 s, and the leader's zone was lost with its disks at 149 s. Of 2,400 builds, **none failed, hung or was wrong**; 400 were superseded as planned. The slow builder was the only one that was rested.

But engineers' builds added **20 s at the median, and 128 s at p99**. About 17,800 steps a second were offered, and about 11,000 carried. The leader's machine was 80 to 95% busy for most of the run, also before the zone's loss, and the followers' mostly 20 to 50%.
So the leader is probably what is full, at about 9 of Day's builds a second on such machines. The builders' meters were not fetched. Wants by the page, and a second dispatcher, are unbuilt.

## The last run, at 64c42eda

It had a new seed, 17, and the first farm. The 924 small builds added **1.45 s and 4.72 s**, and every gate passed.

| lost by the listed builds, p50; p90, s | second run | last run |
| --- | --- | --- |
| before configure, the client included | 0.32; 0.44 | 0.32; 0.61 |
| configure, beyond its time | 0.16; 0.27 | 0.09; 0.17 |
| before a link | 0.04; 0.36 | 0.07; 0.46 |
| packaging, beyond its time | 0.03; 0.07 | 0.04; 0.99 |
| the client's exit | 0.05; 0.25 | 0.04; 0.12 |

[Sealing ahead](sealing-ahead.md) shows in the second row. [Rarer collections](leaders-memory.md) may show in the last, but acceptance hardly moved: its p99 went from 0.26 to 0.21 s.

The tail got worse, mostly in packaging. Between the runs we took out [dropping pages](fresh-pages.md), which could hang a killed builder and had no measured gain. Seeds and machines differ too, but that probably cost most of the 1.9 s.
The next thing to try is `POSIX_FADV_DONTNEED` from the supervisor, which should pass over a locked page and not wait for it.

## The question for the next run

Since then the fixes of 0.9 have cost speed, some of that has been won back, and `load` prints [hops that add up](hops.md). Builds are watched, and the disks of schedulers and cache nodes are held to a cloud's 3,000 operations and 125 MiB a second.

**Which hops make up the median's added wait on 1,000 builders, and which the slowest builds'?** In particular, is the 0.9 s that the last run left unexplained the late start of an inherited compile?

One machine cannot say. A small Day has no herd of twenty packaging steps, no cold builder and no round trip, and stand-ins move no bytes. Fewer builders would be warmer and would see smaller herds, so the farm is the first one again, which is the smallest that is Day: 584 cores.

## The run at 351c8e8e

It had seed 6841, seven cells in the leader's process, and one copy of the BPF programs for each machine. Every output was right, but **it missed a gate**: 1,153,046 executions for 1,152,595 steps. So it has no figure, only findings. The 918 small builds added 8.0 s at the median, and 54 s at p99.

The machines were far worse than last time. Their hosts took 10 to 50% of the processor time of about half of them, and a round trip took 3 ms at least. About 400 runs were void because their builder was starved, and a few steps got a backup. The first build had 25 such runs, so the Day was started again with `--disturbed`, on that base.

| the median build's chain, s | before its start | beyond its duration |
| --- | --- | --- |
| sealing; uploading | 0.23; 0.15 | |
| configure | 0.27 | 0.06 |
| the inherited compile of 30 s | 0.28 | 0.02 |
| archive | 0.43 | 0.32 |
| link | 0.62 | 0.24 |
| **packaging** | **2.71** | **1.32** |
| **the client's exit** | **1.34** | |

**The suspect is innocent.** The inherited compile started 0.28 s late. The loss is at the end of the build, where the herd is.

| finding | evidence |
| --- | --- |
| Packaging piles up. | The 424 runs that we listed had 127 builders, and 164 of them had three machines. They came in pairs on one core. Staging took 0.75 s at the median and 4.1 s at p90, so the booked builder often lacked the inputs. |
| A client with `--events` listed all its build's steps at the end. | It took 1.5 to 3 s to exit, and the others 0.05 s. Those listings were a fifth of the leader's CPU, at the very time of a herd. |
| It also wrote each event by itself. | The median client took 2 s of CPU, and that of the first build, which had no events, 1 s. |
| Storing a program is slow. | 0.25 s at the median, and 1.2 s at p90. Cache nodes were about 45% busy, and wrote 33 MiB a second each. |
| The leader used 5.1 of its 8 cores. | Its ledger's loop was 0.53 busy, and each cell's 0.3 to 0.4. Recording took 0.03 to 0.07 s at each hop. |
| The slowest builds are the rig's fault. | The disks of two client machines stalled, and sealing took up to 70 s. The nine slowest builds lost 60 of their 65 s before their upload. Checkouts must lie in memory, and `--page-in` is not enough. |

Two builders' machines had an older kernel, whose tmpfs lists in another order. That is the other system image of the earlier runs. They were replaced before the load.

Writing events in batches took those of a rebuild from 0.48 s of CPU to 0.2 s, in a benchmark.

## The question for the run after that

Those findings have had answers: a success tells its watcher of all steps, herds are spread over machines, booked steps' inputs are read ahead, and a supervisor no longer blames steps for its own waits. Cells and owners now run on all schedulers, and checkouts lie on a tmpfs.
**Does a Day now pass its gates, and which hop is the largest?** All of those changes act on a herd on separate machines, so only the same farm can say. It gets a new seed.

## The run at d33bf127

It had seed 7319, five voting schedulers, and seven cells on the four followers: 600 cores. It ran with `--disturbed`, so that void runs would not cost us the hops.
Every output was right, but **it missed a gate by one run**: 1,154,913 executions for 1,154,912 steps. The first build, before the Day, had 16 too many. The builders logged 16 runs as void, each after a wait for its files.

The 916 small builds added **1.32 s at the median, and 3.70 s at p99**, against a target of 0.4 and 1. The worst added 3.96 s. Their median total wait was 42.1 s. The larger builds all ended within their bound.
The hosts took less than in the last run, though still over a fifth from nine machines, the leader's among them. Many changes went in together, so the farm does not say what each gave.

| means, s | 20 builds around the median | the 9 slowest |
| --- | --- | --- |
| sealing; uploading | 0.15; 0.08 | 0.14; 0.09 |
| configure: before its start; beyond its duration | 0.17; 0.11 | **1.46; 2.15** |
| compile | 0.17; 0.05 | −1.82; 0.05 |
| archive | 0.05; 0.11 | 0.04; 0.19 |
| link | 0.07; 0.14 | 0.40; 0.38 |
| packaging | 0.10; 0.04 | 0.23; 0.26 |
| the client's exit | 0.08 | 0.21 |
| **in all** | **1.32** | **3.79** |

The negative figure means that another build started that compile before the late one did.

**The herd is cured.** Packaging staged in 0.02 s at the median and 0.15 s at p90, and ran 0.03 s too long at p90. The leader used 1.25 cores and each follower 1.3 to 1.9. No loop was over 0.24 busy.

**No hop dominates the median.** Each of five steps pays about 0.03 s to be recorded. Storing takes 0.06 s for configure, 0.04 s for an archive and 0.12 s for a link. Those are round trips and syncs on machines whose hosts are short of processors.

**The tail is mostly one step.** The configure step that should have begun a rebuild started 1.8 s late and ran 2.75 s too long, on a machine from which its host took 27%. All that inherited the rebuild paid. The worst build of all lost 3.2 s in a link, and was among the first to arrive.

### What to try next

- Run a generator twice when it is late and many builds will inherit its work, or keep it off builders that have been starved. A second run breaks today's gate, so the second way comes first.
- Let a step start on inputs that are stored but not yet recorded. That would save up to 0.12 s, and must keep promise 3.
- The guess from git's index could save about 0.1 s of the 1.32. It was not built, since it needs provisional builds in the leader, and the hops did not call for it first.
- Find out why 61 builders called their link to the cache slow, and why a run can still wait a second for its files.

## The question for the fifth run

Since then a generator is kept off starved builders, and void runs have new rules. `load` now divides each hop into the timeline's phases.
**Does Day pass its gates, and which queue or round trip makes up each hop?** One machine has no round trips, capped disks or cold builders, so it is the farm of 600 cores again, with a new seed.

## The run at 2fffa51c

It had seed 9203. Every output was right, but **it missed a gate**: 1,161,711 executions for 1,161,700 steps. Eight were handed back because an update of a BPF map found no memory, and three waited 1.1 s for their files on one machine.

The 914 small builds added **1.36 s at the median, and 8.9 s at p99**. The tail was all refusals. One follower lost 36% of its processors to its host, and answered late. Admission took that for an overload, though the schedulers were 27% busy, and builds then waited up to 25 s to get in. Three cells were replaced and nine moved.

| means of 20 builds around the median, ms | evaluate | queue | stage | run, beyond | seal | store | messages and record |
| --- | --- | --- | --- | --- | --- | --- | --- |
| configure | 30 | 14 | 84 | 30 | 73 | 18 | 17 |
| compile | 92 | 15 | 48 | 45 | 0 | 9 | 18 |
| archive | 2 | 0 | 27 | 12 | 3 | 50 | 103 |
| link | 3 | 7 | 114 | 49 | 13 | 139 | 43 |
| packaging | 3 | 5 | 104 | 12 | 0 | 7 | 20 |

The client took 310 ms more. So staging is the largest part, and the queue the smallest. Builders and cache nodes were under 40% busy. A cache node's disk made 1,800 writes a second on average, and 2,400 at p90, of the 3,000 that it may.

## The question for the sixth run

Admission, the failed update, stores, evaluation and the placement of packaging have all changed since. **Does Day now pass its gates, and what does it add?** It is the same farm, with three voters and two other schedulers, and a new seed.

## The run at 4fb7dbb1

It had seed 9521. Every output was right, and no build was refused. But **it missed a gate by four runs**: 1,153,289 executions for 1,153,285 steps. All four were links that had waited a second for their files, three of them on one machine.

The 925 small builds added **1.59 s at the median, 4.0 s at p90 and 8.6 s at p99**. That is worse than the 1.32 and 3.70 s of d33bf127. Seeds and machines differ between the runs, and each is a single one, so we cannot say how much of that is the code. Some larger builds also passed their bound, by up to 10 s.

| means, ms | evaluate | queue | stage | run, beyond | seal | store | messages and record |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 builds around the median: configure | 13 | 11 | 86 | 46 | 10 | 44 | 34 |
| compile | 135 | 0 | 60 | 47 | 0 | 7 | 75 |
| archive | 6 | 2 | 24 | 9 | 3 | 56 | 37 |
| link | 3 | 6 | 156 | 42 | 9 | 97 | 55 |
| packaging | 7 | 26 | 68 | 12 | 0 | 10 | 30 |
| the 9 slowest: configure | 18 | 604 | **4,428** | 29 | 50 | 25 | 40 |
| link | 4 | 4 | **1,430** | **1,220** | 502 | 822 | 67 |
| packaging | 3 | 22 | 315 | 680 | 0 | 10 | 60 |

The median's sealing of the recipe fell from 73 to 10 ms. Little else moved, and the client still takes 320 ms. The tail has two new causes:

| finding | evidence |
| --- | --- |
| Configure staged for seconds after cells were replaced. | A host of four cells lost up to 65% of its processors, and at 113 s all four were replaced as silent. Two of the four slowest builds began at 112 and 114 s, and their configure started 6.5 and 9.7 s late. Probably the new cells did not know which builders had the sources. |
| Links and packaging were slow on one machine. | The first builders' machine was 71% busy, where the mean was 37%, and its host took only 3%. The other two of the four slowest builds lost 7.7 and 11.4 s there, and it had three of the void runs. We first suspected a pile-up. But it ran a usual number of steps, so it was probably [a slow machine](crowded-hosts.md) that shows no stolen time. |

The cluster also rested a builder as slow 38 times. Sixteen of those were on the slow machine. The other 22 were sound, and all came within 6 s of the cells' replacement.

Reading the results again later, we found that **only 960 builders did the work**. Two machines had another system image, and `load` counted their slots all the same. `machine.sh await` now fails unless every builder takes work.

### What to try next

- Keep what a cell knows of its builders' files through a change of its host, or have builders state it again.
- Let placement see a slow machine that shows no stolen time.
- Staging is still the largest part of the median, at 390 ms in all.

## The question for the seventh run

No Day of this release has passed its gate, and the last one's tail had two causes that have since had answers. **On all 1,000 builders, does Day run each step once, and what does it add?** Void runs, slow machines and the replacement of cells have only shown on separate machines.

There is budget for one run, of at most 14 minutes on the same farm of 600 cores, which costs 10 core-hours a minute. Fewer cache nodes or drivers would save a tenth, but their peaks are already at 85%, and the hops would no longer compare.

| part | seconds, from the last run |
| --- | --- |
| starting the machines, and copying the programs | 160 |
| founding the cluster, and starting the builders | 60 |
| the first build, and the checkouts | 130 |
| the Day | 295 |
| listing the hops, and fetching | 60 |

Machines with the older kernel become drivers, so none has to be replaced. No machine is picked or dropped for its speed. A driver that fails now loses only its own builds, and a run that misses a gate still prints its hops.

**The instrument has changed.** The fake tool slept with Go's `time.Sleep`, which is a poll, and the kernel lets a poll run late by 0.1% of its length, or by 0.5% at any niceness above 0. With no sandbox, a step of 20 s took 23 ms too long, and 104 ms when it was nice. The oracle charged that to Quarry. The tool now calls `nanosleep`.
So "run, beyond" falls by perhaps 50 to 100 ms along a Day's chain, and **that is no gain of the product**. Versions that run under one driver share the tool, so they still compare.

If budget is left, the same machines answer one more question: [the schedulers' capacity](capacity-of-schedulers.md#the-question-for-the-third-runs).

## The run at 9bacd261

It had seed 6473. **Every gate passed**, for the first time in this release: 1,222,502 executions for as many steps, and the first build's 39,936 too. It ran with `--disturbed`, so we compared those counts ourselves. No run was void, no build was refused, and no cell was replaced.

The 905 small builds added **1.44 s at the median, 2.67 s at p90, 4.74 s at p99 and 7.14 s at most**, against a target of 0.4 and 1. Their median total wait was 45.0 s. Of the 896 builds that waited for over 1,000 steps, four passed their bound, by up to 1.3 s.
The run before had 1.59 and 8.6 s, and 0.8 had 1.45 and 4.72 s, with no watchers and no limits on disks. Each is one run on other machines, and the tool's sleep has changed, so we claim no gain at the median.

**One machine was dropped after all.** Its host took 60% of its time, and after 150 s its builders had still not read their system. The budget allowed no longer wait, so twenty other machines each got one more builder, and 1,000 ran on 49 machines. That spared the run one bad machine. Two others that lost 37 and 63% stayed in.

| means, ms | evaluate | queue | stage | run, beyond | seal | store | messages and record |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 builds around the median: configure | 48 | 6 | 186 | 25 | 8 | 0 | 36 |
| compile | 47 | 3 | 58 | 17 | 1 | 12 | 64 |
| archive | 1 | −1 | 29 | 13 | 15 | 76 | 65 |
| link | 11 | −113 | 90 | 20 | 7 | 60 | 49 |
| packaging | 2 | −2 | 161 | 12 | 0 | 7 | 65 |
| the 9 slowest: compile | **1,881** | −487 | 38 | 10 | 0 | 14 | 87 |
| link | 2 | −5 | 206 | 55 | 27 | 146 | 54 |
| packaging | **600** | 50 | **1,484** | 202 | 0 | 10 | 175 |

A negative queue is a step that another build had started. The client took 310 ms more.

Some cures show in their own hops. The wait for the first compile to be wanted fell from 135 to 47 ms, storing configure's output from 44 to 0, and a link's staging and storing from 253 to 150. But configure's staging rose from 86 to 186 ms, and packaging's from 68 to 161. Both now read their inputs into the kernel before they start, which is probably also why no run was void. That reading used to hide in the fake tool's sleep.

| finding | evidence |
| --- | --- |
| The leader had the worst host of the five schedulers. | The first leader gave way before the Day, after one stall, to a machine that then lost 33% of its time, and over half from 60 to 92 s. Followers found it silent for 0.65 s at 80 s. Its commits took 20 ms on average, and recording 280 ms along the median chain. A single stall has since ceased to cause a hand-over. |
| The four slowest builds lost 1.5 to 5.3 s before packaging. | They ended at 81 to 98 s, in the first large herds and while the leader was at its worst. Most of the loss was staging. It is not traced. |
| The next five began at 84 and 85 s, and their rebuild's compile was wanted about 3 s late. | That too falls into the leader's worst time. The p99 is the tenth slowest build, which is of the same group. |
| The calm half misses the target too. | The 454 small builds that began after 110 s added 1.24 s at the median and 2.17 s at p99. The best build of all added 0.52 s. |
| Builders were rested rightly. | Of 35 rests, 33 were on the two machines that lost most to their hosts. |

Builders' machines were 50% busy, cache nodes' 46% and schedulers' 30%. Their hosts took another 10, 8 and 22%.

**A wrong guess: that a minute is enough for builders to start.** Reading the system took 55 s on most machines and over 100 s on three, and the first `await` gave up. That cost a sixth of the budget.

### What to try next

- Staging is 520 ms of the median, recording 280 and the client 310. No cure of the tail alone can reach the target.
- Let the lead go to the scheduler that loses least to its host.
- Trace packaging's staging in the first herds, on cold builders.
