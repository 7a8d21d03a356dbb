# An urgent step beside a burst

## The problem

A rebuild hands each builder dozens of leases at once. On a farm, a small build's archive or link then lost 0.5 to 0.9 s in staging or storing. With many slots on one machine,
it spent seconds in its sandbox before it began. These were two different queues.

## The builder's own processor

Go shares threads evenly, so the whole burst was staged at once. A gate closed to large builds while a small one was being staged. But it knew only two kinds of step, did not
cover copying, and opened altogether whenever anyone waited for shared work.

The test: a builder of 64 slots on one core gets 60 compiles, each with 200 headers of which 120 are new. Just after that comes a build of one step with 30 new inputs.
The figures are that build's whole command in ms, over 12 or 16 rounds.

| | median | worst |
| --- | --- | --- |
| the gate | 1,040 | 1,994 |
| **turns** | 255 | 554 |
| the same, with every compile at niceness 15, as in a real rebuild | 146 | 261 |
| that, with the compiles under `SCHED_IDLE` | 130 | 270 |
| niceness 15, and **one fetch of the shared headers** | 115 | 159 |
| that, with time slices of 0.3 ms for the builder's threads | 114 | 285 |

Work now holds a turn while it computes, and never while it waits. There is one for each processor. They go by a deadline, which is the time of asking plus 0.1 s for each step of niceness,
so nothing starves. Whoever waits for another's fetch or layer lends it its own niceness. A builder runs at least three threads, so that the network has one.

The profile of this test showed that each compile fetched the 120 headers for itself. Small files that are only copied had bypassed the table of files under way.

I expected the two kernel settings to matter, since every wake-up waits for the running compile's slice. Neither gain was beyond the noise, so both were left out.

## The kernel's mount lock

The test: 16 builders of 128 slots on 16 cores run a cold build of 10,000 steps, with durations × 0.25. Thirty builds of one step come meanwhile. `ps` showed up to 1,500 tasks asleep on
[the mount lock](mount-lock.md). Hundreds were inits making their mounts. Most were tools, since every Go program reads `/proc/self/mountinfo` when it starts.

The figures are the small steps' time in the sandbox, in ms. Trivial steps ran on 4 builders of 32 slots. Every run is listed.

| starts at once, for each builder | median | worst | the cold build, s | trivial steps a second |
| --- | --- | --- | --- | --- |
| any number | 1,478; 2,080 | 7,344; 7,282 | 21.1 | 4,013; 4,229; 4,097; 3,729; 4,382; 4,023 |
| one | 54 | 125 | 22.9 | 2,785 |
| two | 106 | 228 | 22.0 | 3,620 |
| four | | | | 3,837 |
| a quarter of the processors, and no queue for steps that need no mount | 494 | 1,173 | 20.3 | 3,907; 3,697 |
| **the same, but those queue too while another step mounts** | 113 | 346 | 23.1 | 4,059; 4,165 |

A quarter was two in the first test and four in the second. A step holds its turn until its process is about to load the program, and says so by one byte ahead of its output.
The queue is in the builder and not in the supervisor, so a waiting step has not started, can be given back, and uses none of its timeout.

Steps of niceness 0 skip the queue. Two idle cells are kept for them, and cells now last five minutes in place of 30 s.

The cold build pays up to a tenth. An earlier gate [cost it more](mount-lock.md#options), and was judged only by that.

## The watchdog

In the same profile, supervisors took 17% of all processors. With over 4,096 threads on the machine, each step's processes were listed ten times a second, and its kept copies were measured too.
Now a step is measured when the machine has grown enough to take it halfway to a limit. Otherwise its processes are counted every 2 s, and its files at an eighth of the old pace.
That left 4%. The price: a step that grows while others shrink is caught up to 2 s later, or 16 s for the disk.
