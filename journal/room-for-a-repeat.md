# Room for a repeat

## The problem

A builder had one processor and four slots, and each of four steps started 24 compilers. Every run was void, "for its tracer", and each repeat made the same load. 16 s of work had not ended after 68 s and 12 runs. Release 0.8, which voided nothing, finished it.

There were two causes.

**Most of those runs had not waited.** Each compiler asks for the size of memory as it starts, and the supervisor answers that under a low limit. When the supervisor is late, only a later call shows that no call was withdrawn meanwhile. These steps made no later call, so all of their time counted. I had guessed that the waits were real, until a log of each look showed under a second of them.

**A repeat that did wait got nothing better.** The only cure kept it off one processor. That did nothing with one processor, and did not cover many small steps, or neighbours that were already running.

## The choice

A guarded step now has [the witness](bugs/held-sysinfo.md) that an unguarded one had, which makes a last call. So the first run counts unless it really waited. That costs a thread and two held calls for each step under a low limit of memory, which is unmeasured.

A run that is void after an overload gets [more room each time](../docs/builders.md#steps-with-many-busy-threads), in `builder/execute/room.go`. With several processors, the last repeat overlaps only steps that leave the builder a processor. With one, it is alone at niceness 19, where the 4,096 threads that a step may have weigh as much as 60 ordinary ones. The first repeat does not wait for running steps, since one of those may sleep for an hour.

An overload is over 16 busy threads for each processor, in all steps together, while the supervisor is late. A run that is void already is then ended at once, unless it has the most room. With 140 busy sessions the supervisor did not run for 38 s, and so saw no overload. A run that started that many processes, and in which the supervisor missed a second, therefore counts too.

Lowering a step [once recorded a wrong result](bugs/sound-runs-are-void.md), since a neighbour starved it. Now it has no neighbour, and each round in which it gets under a tenth of its processor counts as a wait (`sandbox/lowered.go`). Its sessions are lowered too, since autogroups come before niceness. If it still waits for the tracer, the next run has none.

## Figures

Single runs on one core of a loaded machine, with `g++`.

| slots, compilers in each step | only the rooms | with the witness |
| --- | --- | --- |
| 4, 24 | 8 runs, 57 s for 27 s of work | 4 runs, 30 s for 25 s |
| 1, 150 | in its fourth run after 133 s | 1 run, 36 s |
| 48, 2 | not run | 48 runs, 33 s |

## What is left

Two loads can still void every run on one processor, and then end in `builder_lost`.

**Many sessions.** The supervisor lowers a session at its next look. With 100 sessions that began asleep, a guarded step counted in its fourth run, and never without the lowering. But two steps that each started 70 compilers under `setsid` had not ended after 200 s, guarded or not. Those sessions were busy before the first look. The builder also shared its session with busy programs on other processors, which left it almost no weight on its own, and I did not separate the two causes.
Holding `setsid` would not tell when the new session exists, and an ordinary user may lower only ten a second.

**Another busy program.** It starves the lowered run, and the step's own threads starve the builder in any other.

## Not chosen

| way | why not |
| --- | --- |
| `SCHED_IDLE` for the last repeat | A thread cannot leave it without privilege, so a program that sets its own policy would fail. Steps already meet every niceness. |
| Lower all steps while the overload lasts | Any other busy program would then void them all. |
| Real-time priority for the builder | It takes a privilege that unguarded builders lack, and containers often refuse it. |
| Excuse the waits of a step that is alone | Its own time limit could still pass for Quarry's sake. |

**Tests.** `TestAStepThatAsksForItsMemoryOnlyAtItsStartIsNotHeldUpLater`, `TestStepsThatStarveABuilderWithOneProcessorEnd`, `TestRepeatsTakeTurnsOnOneProcessor`, `TestTheLastRepeatRunsOnlyBesideStepsThatAreKeptApart` and `TestALoweredStepIsHeldUpByAnotherProgramOnItsProcessor`.
