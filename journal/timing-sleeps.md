# Timing a step's own sleeps

**The problem.** A Day on 1,000 builders, whose hosts took 10 to 50% of the processors away, voided 397 runs with no fault. Of those, 347 were ended by the supervisor as "starved beside the busy threads of steps". A burst of 3,000 compiles on five cores did the same to 181 and 555 runs, with 1,024 and 2,048 slots, once staging had become quick.

Few of those runs can have waited. A time at which the supervisor could not look [counts for every step](held-up-runs.md) that may have been awake, if any step asked the file server for anything meanwhile. After an overload the supervisor also ended such runs at once, without the builder's word that it had been starved too. With a thousand steps, the supervisor's own looks made its rounds late.

**The choice.** A wait for a served file is an uninterruptible sleep, and a guarded builder already has a program on `sched_switch`. With a second on `sched_waking`, the kernel adds up those sleeps for each step (`sandbox/intruders/sleeps.go`). If the sum is under a second, it takes the place of all that the supervisor has guessed about files. Otherwise the guess stands, since the sum also has waits for a lock or for a child's `exec`.

The bound is not used for a step that is traced, since that can wait for a file through its tracer. Nor is it for one on disk, or one in which a thread of its own with an id above 255 has slept so.

The supervisor now ends a run early only for waits that it has seen. A run that is void for its blind times goes on to its end, like any other that was held up.

| option | verdict |
| --- | --- |
| Make a new cell only in a turn, so that a burst does not make hundreds at once | Kept, since urgent steps no longer wait behind them. Alone it cured nothing: 761 void runs with 2,048 slots. |
| Tell requests for inputs from those for the root, by the kernel's numbers | Not built. All steps share the root, so one request there would still blame them all. |
| Keep the start of each sleep in a table of tasks | Not built. A task that is woken just before it sleeps would leave its entry behind for ever. |
| Make staging slow again | That had hidden the fault, and only on one machine. |

With both changes, the burst with 2,048 slots had no void run. That is one run. The next Day on 1,000 builders, at `d33bf127`, had one void run among 1,154,912 steps, and 16 in its base build. Its machines and other code differed too, so not all of that gain need be from here.

**Tests.** `TestAGuardedStepThatAsksForNothingIsNotHeldUpByAGap` fails without the bound. `TestARunThatWaitedForAPausedBuilderIsVoidAndNoOther` and `TestManyShortWaitsForABuilderAddUp` fail if the sum is taken for zero.

## The lock of the machine's mounts

Sixteen runs of that Day's base build were void for their files. A whole cluster with five builders of 32 slots was then put on two cores of a busy machine, and built a cold project. The supervisor printed the kernel's stack of each blocked thread that it saw while the file server was late.

| the thread waited for | looks |
| --- | --- |
| the machine's lock of mounts, to read `/proc/self/mountinfo` | 317 |
| that lock, in a new cell's init, before any step | 36 |
| the file server | 5 |

Every Go program reads that file as it starts. Cold builders make all their cells at once, with a dozen mounts each, and are late with their pulses for the same reason. So these steps were probably blamed for a server that they had never asked. None waited long enough here to be void.

The sum now leaves out a sleep that no kill can end, in a `read` of a file of `/proc`. Such a call can wait for a server only through a fault on a mapped file, and a kill can end that. Names of the kernel's functions would have told more exactly, but they differ between kernels, and would not have mended the sum.
`TestAWaitForTheMachinesMountsIsNoWaitForTheBuilder` fails without it. A Day at `2fffa51c`, which lacked this, voided three compiles of one builder at one instant. Compiles have no served inputs, so that fits.

The supervisor now also reads the kernel's record before it looks at a timed step's threads, and looks only if one is in a sleep that counts. So it blames no such wait on a step whose sum is large for other reasons. That also spares an overloaded supervisor those looks, which had been 0.19 of its 1.48 ms a step with 400 slots on four cores. The gain was not measured.

Under a low limit of memory the sum had never served. Such a step has [a witness](bugs/held-sysinfo.md), whose id is above 255 and which sleeps while it starts the step. Threads of init are now left out.

**A step can still wait for its builder.** It asks the file server for each part of its root and of its large inputs that the kernel has not cached. Reading all that before the start would take a whole system image. Doing it only for a link's inputs would move the reading out of the step's own time and into its staging. In those overloaded runs, no link was seen waiting for a server that was over 0.2 s late, so it was not built.

**That was a wrong guess.** The next Day on 1,000 builders, with seed 9521, voided no compile and handed no step back. But four links waited 1.1 to 1.6 s, and so it missed its gate: 1,153,289 executions for 1,153,285 steps. Three of them ran on one machine, which was 71% busy on average and full at its peak. Its host took only 3%. Links read their inputs from the file server, so those waits were probably real.
The thing to try is to read a link's unread inputs and its directories before it starts, as is done [for a booked step](reading-ahead.md). That costs about a millisecond of staging for each unread megabyte.

## Waits that are cut short

The sum alone gave [a wrong result](bugs/brief-time-limits.md): `timeout 0.5 cat input` sleeps for half a second, however long its builder is paused.

| option | verdict |
| --- | --- |
| Trust the sum only below 0.2 s, from which the supervisor's looks are sure to see a wait | Built first. It left `timeout 0.1` as it was, and gave up the bound for sound runs that had slept a little longer. |
| Void each run in which a kill ends such a sleep | Not built. A process that exits while a thread waits for a lock of its own memory does that too, so a busy machine would repeat sound steps. |
| **Note when a kill ends such a sleep, and charge the server's silence around it** | Chosen. A void run takes both a kill in a wait and a second of silence at that time. |

The kernel makes SIGKILL pending for a thread before it wakes it for any fatal signal, or for its process's exit, so the program on `sched_waking` tests one bit. That works for threads of any id, and for traced steps. Only the first and the last kill are kept, and each silence between them counts.

A silence is a gap of the builder, or a late answer to the supervisor's `statfs`. A step can end before the supervisor has asked, so after a kill the builder also waits for the reads that its server has begun, and the supervisor asks a volume once more at the end of each run.

Without a kill every wait lasted until its answer, so the sum is again trusted up to a second. `TestAWaitThatAStepCutShortStillVoidsItsRun` has the rule's cases.
