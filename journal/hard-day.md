# Hard Day, and the other workloads that the targets lacked

## The problem

Priorities, memory, spot builders, stragglers and zones each had tests of their own, and had never met under one load. Hard Day is Day at 10 builds a second with all of them.
`load hard-day` is that load, and `load small-hard-day` fits one machine. In a cluster that it starts, the driver causes the faults. In another it prints their times, waits with `--hold`, and checks afterwards that a zone is gone and new builders serve.

## The load

The oracle plays the history once beforehand, and the driver derives the scales from that. So they hold for any farm and seed, and it prints how they came out.

| asked for | how | at full size, seed 5 |
| --- | --- | --- |
| Engineers need half of the slots that survive | Durations shrink, unless `--time-scale` is given. Two thirds of the slots count as surviving. | × 0.40 |
| Tests are half of the slot time | Each program has 40, and the release waits for them all. Their median is fitted to the history, since edits rerun another mix than a cold build. | 9,500 tests, median 0.44 s |
| 1.5% are flaky; a few are very long | A flaky one fails one run in five, with ten attempts. One in 2,000 takes 100 medians. | 5 of 44 s |
| One step in 100 needs 8 to 30 times the memory | Each holds 4 MiB, and a builder has twice that for each slot. | 32 to 120 MiB, of 256 |
| CI's bursts ask for 150% of the slots | A burst takes builds until their compiles number 1.5 × the slots. They arrive as fast as keeps that many slots busy. | one each 30 s |
| A third are superseded | Every other first push, by a small change on top of it, once its compiles are under way. | 400 of 1,200 |
| The faults | A fifth of the builders go a quarter of the way through. The leader's zone goes at the peak of the burst nearest to two thirds. | |

That is 2,400 builds and 4.3 million steps, or 17,800 a second. Builds last a minute, so with 1,000 most would be in flight at the zone's loss, and left out.
The builders that are taken, and the slow one, lie outside that zone, or its loss would hide them.

**A wrong guess: that holding memory is free.** At 8 MiB a step, the tool took over a third of all samples, much of it in charging pages. A real compile's 200 MiB cannot be had on builders with a fraction of a core.

## A slow builder

Fake steps sleep, and their command, files and system must be the same on all builders.

| option | outcome |
| --- | --- |
| Fewer or slower processors | A sleep takes as long. Only the builder's own work is slowed, which is [starvation](starved-clusters.md). |
| Pausing the builder by turns | A pause voids the run. |
| A file or variable that says so | It changes the identity, or does not reach the step. |
| **The timer slack** | It is inherited through the sandbox and needs no privilege. At 500 µs the tool sleeps ten times as long. `TestASlowBuilderIsSlow` fails if it stops arriving. |

## What counts as added

The figure leaves out a build's own reruns. Day's perfect farm does not do here: it starts a shared step at once, so a test of 44 s that a rebuild started 5 s late would add 5 s to each of hundreds of builds.

`--events` would name the builder of a step's first run. But it tells of one start for each step, and 500 watchers would change the load. So the driver lists the steps afterwards, of the builds that added half a second or more.
The oracle then takes only three facts from the cluster: when the last run started, when it was recorded, and how many attempts failed. Durations and dependencies are its own, and a build may not have run more steps than it says were open.

- It is lenient in one place. A step that was ready before builders went away and started afterwards counts as lost with them, though it may only have queued. That excuses at most one duration for each such time, and nothing after the loss.
- A run on the slow builder, or one that was ended for its memory, is not excused.
- The clocks of driver and cluster must agree. The figure without any allowance is printed too.

As in Day, the headline is of builds with at most 1,000 new steps. Executions have no gate, and those of dead builders are not all counted.

## First results

`small-hard-day --seed 5 --steps 500 --builds 120 --rate 1 --slots 20`, on four cores that other work shared; one run each. No build failed or was wrong.

| engineers' added p50; p99, s | at first | once a new leader knew times and stragglers | again, at a9dbe0c7 |
| --- | --- | --- | --- |
| the headline; its target is 2 s | 3.1; 70.7 | 0.92; 10.7 | 1.8; 15.6 |
| without the first 30 s | | 1.0; 3.8 | 1.8; 13.2 |
| in flight at the zone's loss | 6.0; 78.6 | 1.5; 2.5 | 3.0; 7.0 |

The first run found what no single test had: the zone took the leader with it, and its successor gave the slow builder a full load for 53 s. The second run's tail is the first builds to meet that builder, before anything is known of it.
In the third, steps also waited 8 to 10 s to start after the zone's loss. That was not traced.

On 13 virtual machines, with 30 builders on 12 cores, the full graph had 36 builds at half a build a second and durations × 0.2 (e53f7198). None failed, but the p99 was 16.9 s.
The slow builder was never rested, and no step got a backup. Probably [full processors excused it](stragglers.md#overdue-runs-count).

## The other workloads

| command | for | a first run, on those cores |
| --- | --- | --- |
| `straggler` | One builder of eight is ten times slower. Two halves of one history are compared. | p99 × 2.3, with `--builds 30` |
| `batch` | Small builds, while endless batch steps ask for 150% of the slots. | p99 0.34 s, with `--builds 15` |
| `capacity` | Days at rising rates, with one scale of durations, fitted to the highest. A scale for each would need a cold build for each. | |
| `day --speculate` | Runs beyond those needed are counted as waste. | median total wait × 0.80, none wasted |
| `day --onlookers --retention 90s` | Dashboards, metrics, collection, and 100 calls a second. | A call costs the nodes 5 ms. Its client's start filled the cores, so the wait says nothing. |

The last two had 40 builds of 300 steps.

## Can client machines make 40 checkouts a second?

One virtual machine of 8 cores submitted checkouts of 46,000 files, with a recipe that runs nothing. Each build cost 0.83 s of CPU. Switching a Git clone to its next commit cost 0.4 s more.

| builds a second; their wait's p50; max, s | 0.8 | 2.5 | 5 |
| --- | --- | --- | --- |
| Git clones | 0.24; 0.36 | 0.28; 0.76 | 0.91; 1.88 |
| `--linked` | 0.22; 0.35 | 0.22; 0.43 | 0.33; 0.77 |

So they can, with sixteen such machines and `--linked`. The builders give out sooner. Thirty guarded ones on 12 cores, twenty of them on one machine, built 39,928 steps in 102 s, each once. That is 30 ms of a machine for a step, tunnels included. Later code took 23 on Hard Day's graph, on other machines.
At 30 ms, fifty machines of 8 cores carry 13,000 steps a second: Day, but neither Hard Day nor more than 11 builds a second.

## The questions for 1,000 builders

- **Day.** Is the added p99 under 1 s? On those 12 cores, the step that packs 330 MB lost 5 s at the median, on cold builders that shared a core. The small Day cannot show that.
- **Capacity.** With a core for each builder, at which rate does the p99 pass 2 s, and what is full then?
- **Hard Day.** Does any build fail, and is the engineers' p99 under 2 s?

## A builder that fails every test

It is marked by another timer slack, of 50,001 ns, which changes nothing else. Its attempts take no time, so only a flaky test's failed attempts are left out of the added wait.
A build of tests with one attempt each must fail on it before the day begins. Such a build teaches the cluster nothing.

In a rehearsal that check failed, rightly. The builder had been spoiled before the first build, and the cluster had already rested it. So on separate machines `--hold` now waits twice, and builders are spoiled after the first build, as on one machine.

## The questions for the second large farm

Cells, owners, stopping for shares and resting of failing builders have never met real builders at more than 4 builds a second. **Does any build of Hard Day fail, and is the engineers' p99 under 2 s? And at which rate does a Day's p99 pass 2 s, and what is full then?**

Hard Day offers 17,800 steps a second, at about 30 ms of a builder's machine each, and must carry them after the loss of a zone. So it needs a core for each builder. With 24 cache nodes, nine schedulers and 16 drivers, all of 8 cores, that is 1,392 cores.
[Stand-ins](capacity-of-schedulers.md) already pass 2 s at 15 builds a second, so the capacity is tried at 7, 10 and 14.

### The capacity, at 9893a1d4

It had seed 9307, durations × 0.405, and 992 builders, since one machine lost 60% of its time to its host and came late. At 7 builds a second **every gate passed**, with 1,282,471 executions for as many steps. The small builds added **1.40 s at the median and 3.31 s at p99**, so the capacity is under 7. We stopped there, to leave time for Hard Day.

Nothing was full. Builders' machines were 24% busy, cache nodes' 28% and schedulers' 33%, and the hosts took another 12, 21 and 14%. The busiest evaluator had 4.2 cores, and no loop was over 0.39 busy. So the wait is round trips, syncs and waits for a processor, and more machines would not shorten it.

| means of 20 builds around the median, ms | evaluate | stage | run, beyond | seal | store | messages and record |
| --- | --- | --- | --- | --- | --- | --- |
| configure | 50 | 69 | 18 | 7 | 37 | 47 |
| compile | 133 | 37 | 23 | 0 | 8 | 89 |
| archive | 2 | 18 | 6 | 1 | 16 | 82 |
| link | 6 | 109 | 15 | 6 | 41 | 51 |
| packaging | 17 | 57 | 15 | 0 | 7 | 101 |

The client took 370 ms more. In the eight slowest builds, packaging staged for 0.92 s and ran 0.39 s too long.

### Hard Day, at 57dd5813

    load hard-day --hold --seed 9413 --compressible --linked --checkouts 80

Durations were × 0.434. Two hundred builders were replaced at 60 s, by new processes with empty directories on the same machines. A zone's machines were destroyed at 148 s. Of 2,400 builds **none failed, hung or was wrong**, and 400 were superseded as planned.

Beside a perfect farm, where no step runs twice, engineers' builds added **11.6 s at the median and 73 s at p99**. The run before had 20 and 128 s, with the allowance for reruns.

**The headline figure, with that allowance, was lost.** One of the sixteen drivers ended with an error while all were listing their builds' steps, and we had kept only the first one's output. It may have been a listing that failed, or the gate on steps that ran though they were not open. We had also destroyed the builders by then, to save their cost. So this run cannot count as having passed every gate. A driver that fails now tells the first one why.

We took the timelines of 29 engineers' builds in its place:

| finding | evidence |
| --- | --- |
| The tail is the tests of 45 s that start again. | In 9 of the 29, such a test had lost 3 to 42 s in an earlier attempt. In two more it stood in the queue for 45 and 63 s, where a run on a killed builder counts. The allowance would excuse much of that, but hardly enough for a p99 of 2 s. |
| Packaging stages for seconds. | It took 1 to 6 s in most builds after the first half minute. |
| The leader changed without a fault, 28 s in. | The zone that was lost therefore had a voter and three cells, but no longer the leader. |
| Evaluators were overloaded after the loss. | 201 builds were moved off one, 5 s after the loss, and 277 off another 75 s later. Schedulers' machines were about half busy, with peaks of 95%. |
| Sound builders are rested. | The cluster rested a builder as slow 49 times, and only one had been made so. It rested one for failing tests five times. |

Builders' machines were 51% busy, and cache nodes' 37%. Accepting a build took 2.7 s at p99.

## A busy day, and a merge queue

`busy-day` is a Day in which the half of the builds that follow events are CI's, at `batch`. Durations are fitted until all builds need 80% of the slots. CI's commits land like any other, so engineers inherit rebuilds that began at `batch`.

`merge-queue` submits each state of the trunk when its last commit is first built, and that state lands 250 builds later. To land it when its build has ended would be truer. But the history would then depend on the farm, and several drivers could not derive it from the seed. So it prints how many states landed too early.

These are single runs with stand-ins, of a fortieth of the steps and builders, on three shared cores, at 4fb7dbb1.

| `--part 0.025 --builds 750 --rate 4 --time-scale 1 --seed 7717` | total wait p50; p99, s |
| --- | --- |
| `stand-in-day` | 19.1; 46.0 |
| `stand-in-merge-queue` | 9.1; 43.4 |
| with `--speculate`, which wasted 3,007 runs beside 26,050 | 9.0; 36.3 |

No state landed before it was built. The model had promised 0.48 of the median without speculation, which came true, and 0.3 with it, which did not. A part of a Day has few edits, so its median build probably runs little but configure and packaging, and leaves speculation nothing to gain.

`stand-in-busy-day --part 0.025 --seed 7718` added 0.22 s at the median and **8.6 s at p99**, where the target is 2. The five slowest builds all waited for inherited steps, whose configure and compile had stood in line for 4.8 and 3.5 s. If CI began that rebuild at `batch`, the wait came before any engineer wanted it, and the perfect farm charges it to them all the same. We did not check that.

At full size, on a quiet machine of 32 cores, `stand-in-busy-day --seed 5102` at 1c8c4f85 added 0.31 s at the median and **1.74 s at p99**, which meets the target. That is one run, at 8 builds a second, with the schedulers on 22 cores. Stopping batch steps cost 18,387 more runs beside 1,160,121.
The four slowest builds all inherited a rebuild whose configure had stood in line for 8.7 s, until a later build began the same compiles.
