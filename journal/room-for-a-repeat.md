# Room for a repeat

## The problem

A builder had one processor and four slots, and each of four steps started 24 compilers. Every run was void, "for its tracer", and each repeat made the same load. 16 s of work had not ended after 68 s and 12 runs. Release 0.8, which voided nothing, finished it.

There were two causes.

**Most of those runs had not waited.** Each compiler asks for the size of memory as it starts, and the supervisor answers that under a low limit. When the supervisor is late, only a later call shows that no call was withdrawn meanwhile. These steps made no later call, so all of their time counted. I had guessed that the waits were real, until a log of each look showed under a second of them.

**A repeat that did wait got nothing better.** The only cure kept it off one processor. That did nothing with one processor, and did not cover many small steps, or neighbours that were already running.

## The choice

A guarded step now has [the witness](bugs/held-sysinfo.md) that an unguarded one had, which makes a last call. So the first run counts unless it really waited. That costs a thread and two held calls for each step under a low limit of memory, which is unmeasured.

A run that is void after an overload gets [more room each time](../docs/builders.md#steps-with-many-busy-threads), in `builder/execute/room.go`. With several processors, the last repeat overlaps only steps that leave the builder a processor. With one, and without real-time priority, it is alone at niceness 19, where the 4,096 threads that a step may have weigh as much as 60 ordinary ones. The first repeat does not wait for running steps, since one of those may sleep for an hour.

An overload is over 16 busy threads for each processor, in all steps together, while the supervisor is late. A run that was seen to be void already is then ended at once, unless it has the most room. With 140 busy sessions the supervisor did not run for 38 s, and so saw no overload. A run that started that many processes, and in which the supervisor missed a second, therefore counts too.

Lowering a step [once recorded a wrong result](bugs/sound-runs-are-void.md), since a neighbour starved it. Now it has no neighbour, and each round in which it gets under a tenth of its processor counts as a wait (`sandbox/lowered.go`). Its sessions are lowered too, since autogroups come before niceness. If it still waits for the tracer, the next run has none.

## Figures

Single runs on one core of a loaded machine, with `g++`.

| slots, compilers in each step | only the rooms | with the witness |
| --- | --- | --- |
| 4, 24 | 8 runs, 57 s for 27 s of work | 4 runs, 30 s for 25 s |
| 1, 150 | in its fourth run after 133 s | 1 run, 36 s |
| 48, 2 | not run | 48 runs, 33 s |

## The builder lowered itself

The test with 150 sessions failed once, with six void runs. I first blamed the busy machine. But the supervisor knew a new session by `NSsid`, and `setsid` sets that before it makes the new autogroup. On one processor the supervisor can wake between the two. It then wrote niceness 19 to the process's old autogroup, which is the builder's own, and that lasted for the builder's life.

Four loops of lowered steps with 150 sessions each did that in their 3rd, 3rd and 22nd run, and one not in 30. With its autogroup set to 19 by hand, the test failed as it had, with 4.8 s of waits. The supervisor now compares the names of autogroups, and a process never returns to the builder's.

## Real-time priority

Lowering is a race even so, since a session is busy before it is seen, and it does nothing against other programs. Only a real-time thread comes before every ordinary one. So a builder with one processor that may take `SCHED_RR` does so from the first repeat on, for all threads of its own, its supervisor's and the volume's server (`sandbox/realtime.go`). The step keeps its usual priority. I had rejected this because not every builder has the privilege, but that is a reason to keep lowering, and none to do without it. Where a cgroup refuses it, the builder is outside the root cgroup, and so autogroups are off.

All threads are raised, since Go's runtime spins on a thread that it takes to be running. Each init returns to the ordinary policy as its first call, so no step inherits the other. Repeats still take turns, because threads of one real-time priority run for 100 ms each, and staging a neighbour could hold the file server up.

Single runs on one core of a loaded machine. Each has two steps:

| each step has | before | lowering, mended | real-time priority |
| --- | --- | --- | --- |
| 400 busy children | 8 runs, 33 to 41 s | 8 runs, 36 to 42 s | 4 runs, 18 s |
| the same, beside six busy sessions on that core | not run | not run | 4 runs, 28 to 30 s |
| 150 busy sessions | see above, with one step | not run | 4 runs, 17 to 21 s |
| 70 compilers under `setsid` | no end in 200 s | 10 runs, about 2 minutes, as an unguarded builder | 4 runs, about a minute |

The test runs each load with real-time priority and with lowering. Since lowering cannot protect a builder from other programs, the test gives its own session, with builder and steps alike, nine times the usual weight. It does not where the step has sessions of its own, which that would outweigh too. An outrun step is excused only if the kernel's counts show that other programs ran.

## What is left

Without real-time priority, two loads can still void every run on one processor, and then end in `builder_lost`.

**Many sessions that keep asking for files.** The supervisor lowers a session at its next look, and an ordinary user may lower only ten a second. Holding each `setsid` until then would itself be a wait. Only a cgroup can keep a session from getting an autogroup, and such a builder has none to give.

**Another busy program.** It starves the lowered run, and the step's own threads starve the builder in any other.

## A swarm that was counted short

`TestAStepThatStarvesItsOwnTracerIsEndedAndTheNextKeptApart` has one busy process more than the limit, and failed now and then. The first cure moved its signal handler after its forks, and blamed page faults. The cure was right, but for another reason: a handler without `SA_RESTART` puts a process under the tracer's shield, with the children that it forks afterwards, and each signal then stops them. Just after the signal, all 11 children of the old script were traced, and up to two were stopped. None of the new one's was either. The test now also waits until every child has begun.

## Not chosen

| way | why not |
| --- | --- |
| `SCHED_IDLE` for the last repeat | A thread cannot leave it without privilege, so a program that sets its own policy would fail. Steps already meet every niceness. |
| Lower all steps while the overload lasts | Any other busy program would then void them all. |
| Niceness −20 for the builder and its autogroup | 4,096 sessions would still leave it 2%. It would also change the whole session of whoever started it, and outlast a crash. |
| Excuse the waits of a step that is alone | Its own time limit could still pass for Quarry's sake. |

**Tests.** `TestAStepThatAsksForItsMemoryOnlyAtItsStartIsNotHeldUpLater`, `TestStepsThatStarveABuilderWithOneProcessorEnd`, `TestOnlyTheServersOfARunHaveRealTimePriorityAndOnlyMeanwhile`, `TestLoweringSparesTheBuildersOwnSession`, `TestRepeatsTakeTurnsOnOneProcessor`, `TestTheLastRepeatRunsOnlyBesideStepsThatAreKeptApart` and `TestALoweredStepIsHeldUpByAnotherProgramOnItsProcessor`.
