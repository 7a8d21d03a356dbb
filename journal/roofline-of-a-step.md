# The roofline of a step

**The problem.** Four targets were still missed: 7,000 trivial steps a second, a hop of 5 ms, a cold build in 20 s, and 7 ms of builder and supervisor for a step of Small Day. The question was whether a new way for inputs to reach a step could meet them.

Figures are single runs on a quiet machine of 32 cores, with `--seed 2291` and under `perf`, unless they say otherwise.

## A trivial step

Processes that do nothing but start `cp`, with a step's locale and no sandbox, run 14,570 a second there. Each `cp` takes 1.84 ms. For 7,000 a second, all of a step may take 4.6 ms.

| CPU, ms | now | floor |
| --- | --- | --- |
| `cp`, and the kernel in its calls | 2.6 | 1.84 |
| builder | 2.2 | |
| supervisor and init, up to the `exec` | 1.2 | |
| cache nodes and schedulers | 1.1 | |

The run gave 4,283 a second, and 4,464 without `perf`. To reach the target, builder and supervisor would have to fall from 3.4 ms to 0.9. Their profiles are flat, and the largest entries are the kernel's wake-ups.

## A hop

A hop took 7.0 ms: 0.2 to stage, 3.3 in the sandbox, 0.1 to hash, 0.9 to store, and 2.5 until the next lease. On four busy cores, where no processor falls asleep, it took 4.8 ms. A trace of system calls there gave `cp` 1.2 ms, the way from init's `clone` to the `exec` 0.2, and builder and supervisor about 0.5 on each side.
So the rest is probably the waking of idle virtual processors, and their cold caches.

## A compile

| CPU, ms a step | a cold build | Small Day with 20 builders and 60 builds |
| --- | --- | --- |
| builder | 6.2 | 9.5 |
| of that: writing the copies that differ | 1.5 | 1.5 |
| removing those that differed | 0.9 | 0.6 |
| one `stat` for each copy | 0.7 | 0.6 |
| writing packs, into new pages | | 1.0 |
| Go's monitor thread and scheduler | | 1.2 |
| supervisor and init | 1.7 | 2.5 |
| the tool | 6.9 | 7.1 |

Copies are 2.7 to 3.1 ms. Even if inputs cost nothing, Small Day would stay above 9 ms. The cold build would just meet its target, but every design that shares inputs between cells needs a mount for each step, which [doubled that build](compared-copies.md). So none was begun.

| smaller option | why not |
| --- | --- |
| Learn from the BPF program which files a step changed, and spare the `stat`s | It would take a list of all calls that can change a file. One that was missed would let a step spoil another user's inputs. |
| Smaller rows for steps without an overlay | They are 38 of the 65 KB that a trivial step allocates, but only about 0.03 ms, by estimate. |
| Remove evicted packs in the background | It is about 5 ms for each 54 MB, on the same core either way. |

## The critical steps of a Day

On 1,000 builders, at `2fffa51c`, the median build's five steps spent 377 ms in staging, 148 in the sandbox beyond their durations, and 90 in sealing. In Small Day the medians add up to 39, 29 without configure, and 6.

Five builders were pinned to two cores of a busy machine, for a Day of 1,200 steps with outputs of full size. Nearly all of an urgent link's or packaging step's staging was its fetch. The view, the cell and the copies took 0.3 ms together.

I expected that the kernel's priorities would let urgent steps pass the bulk. Medians in ms, from one run each:

| | as it is | supervisor at niceness −11 | supervisor and urgent steps at −10 |
| --- | --- | --- | --- |
| an urgent compile: staging; beyond its duration | 9; 27 | 10; 26 | 22; 8 |
| an urgent link | 25; 18 | 27; 17 | 35; 13 |

What one urgent step gained, the next lost in staging, so neither was kept. Lowering the threads that stage the bulk was not tried: each collection would have to wait for such a thread, and the file server with it.
Only [sealing](sealing-ahead.md#when-the-text-is-the-same) had work that could be left out.

Most of the compile's time beyond its duration later proved to be the fake tool's own. Go sleeps in `epoll_wait`, which the kernel lets overrun by 0.1% of the time, and by 0.5% at any niceness above 0. With no sandbox, a compile of 20 s took 23 ms too long, and 104 ms at niceness 6.

Two smaller waits were the builder's. These figures are from one core, with a tree of 40,000 files and a store in memory.

| change | measure, ms | before | after |
| --- | --- | --- | --- |
| Keep two of Go's threads free of the FUSE server's readers. With three threads, the readers could hold all of them until the runtime's monitor took one back, after 10 to 20 ms. | a warm generator's staging; two means of 40 runs | 8.5; 9.2 | 4.2; 4.4 |
| Seal a long generator's sample 100 ms after its start, and not at once | from the start to the generator's first command; the median of 8 runs | 10 | 3 |
| | the same, in a builder's first run | 127 | 10 |

The two further threads cost about 0.3 ms of CPU in each of those runs.

| tried, or looked at | why it was left |
| --- | --- |
| Keep a jail ready for steps with an overlay, to spare them an unmount | With seven builders on three cores, links that changed their jail's kind ran a median of 10.1 ms beyond their duration, and the others 8.9. |
| Spread the look at the system's times over some seconds | It takes one core for 0.5 s a minute, on one builder of a machine. So it meets about one critical step in a thousand. |
| Read a link's archives ahead one by one, as each arrives | Not built. On one core it can overlap only with the wait for the network. |

New profiles on four cores, at `9bacd261`, had nothing else of size. For a step of a cold build, the builder spent 0.6 ms on writing copies, 0.4 on their `stat`s, 0.35 on removing them, and 0.3 around the run. The supervisor took 0.6 ms.

## Where a cold build's slots go

`load main --slots 32 --seed 4177` ran on a machine of 32 cores, with a throwaway patch that timed one step in eight. Each column is a single run, and the host was shortest of processors in the first two.

| | as it is | again | no niceness | one turn for staging | eight turns, not four |
| --- | --- | --- | --- | --- | --- |
| the build, s | 26.7 | 25.7 | 22.8 | 22.1 | 22.4 |
| waiting for the host, s | 35 | 87 | 19 | 6 | 13 |
| a compile's mean, ms: loading directories | 14 | 17 | 22 | 10 | 14 |
| fetching, and waiting for a turn | 10 | 11 | 13 | 20 | 9 |
| writing copies | 4 | 4 | 5 | 3 | 4 |
| in the sandbox, beyond its duration | 52 | 51 | 24 | 23 | 37 |

The times follow the host more than the settings, which only move the wait from one queue to another. So none was changed. The processors were 75 to 90% busy, and all processes together took at least 12.6 ms a step, which is 15.7 s on 32 cores.
The largest part of staging is the loading of directories, with a round trip for each level. Sending a group's merged directories with the lease would spare some of those, and is the thing to try next.
