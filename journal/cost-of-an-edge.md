# What a translated edge costs beyond ninja's

**The problem.** A compile of a one-line file took 31 ms of CPU more through a generator than under ninja, and the aim was 20. A trivial step costs the whole cluster under 4.
The same costs put the cold builds of real projects at 1.17 to 1.5 times ninja's CPU.

The project is that of [the edit loop](edit-loop.md), with 4,000 edges. The figures are ms of CPU for each edge, of all eight nodes, the client and the steps, less CMake's and ninja's.
They are from a quiet machine of 32 cores, with two builders of 16 slots, unless they say otherwise.

## No script around a compile

A shell started each compile. It looked for earlier edges' notes, read the depfile, had `grep` search the files in it for `#import`, and had `rm` remove it.
On three busy cores those three programs took 2.7, 1.2 and 1.2 ms. The shell also handles SIGCHLD, so the supervisor put it under ptrace. With 200 headers, the script took 22 ms.

| option | |
| --- | --- |
| One small static program for all three. | It could not be Go, whose start costs more than they do. |
| Point `-MF` at `/tmp`, or drop it. | Some compilers record their flags in the object. That would be a guess. |
| Leave the script out where no custom edge comes before. | The first custom edge would then run all compiles again, and `#import` would still need a search. |
| Let GCC refuse `#import`, with `-Werror=deprecated`. | It is silent in system headers. |
| **Three fields of `workspace`: `directories`, `discard` and `wrapper`.** | Chosen. |

The builder has the input tree in memory, so it can see for nothing whether earlier edges left notes. It puts those paths in the record, as if the step had looked.

It also has the digest of each file that a compile read. `#import` and `#pragma once` matter only if two of those are equal, which is rare, and only then does it read any text.
If it finds a directive, the compile runs again in a fresh tree, with the times of all built files. The record has the looks of both runs.
I had [turned this down](bugs/translation-small-gaps.md) because the builder would know of GCC. It does now, in one file. In return these are gone:

- the script, and the second run of the preprocessor for a compile without `-MD`;
- the copy of every built `#pragma once` header in every compile, and the rerun of all compiles when one is added;
- the special case for a compile whose edge adds to an archive.

| | steps' processes | supervisors | builders | schedulers | caches | beyond ninja |
| --- | --- | --- | --- | --- | --- | --- |
| with the script | 14.7 | 7.0 | 6.6 | 4.6 | 4.2 | 37.4 |
| without | 4.0; 3.6 | 4.6; 4.6 | 5.7; 5.7 | 3.4; 3.3 | 3.4; 3.4 | 21.2; 20.9 |

A compile no longer gets a lower limit on open files if that may be the builder's own. It would have taken a shell for each compile on most machines, and changes no output.

The wrapper asks the preprocessor whether a compile prints a time. For a command without a shell, it took the fourth word for the command, failed, and so always said yes. It now asks the right one.

## Three small cuts

Each row adds one change. The two series ran in opposite orders, and the host was starved at the start of the first.

| | supervisors | beyond ninja |
| --- | --- | --- |
| none | 5.1; 4.4 | 26.0; 18.7 |
| The filter lets by the handlers of signals that need no shield: 18 held calls of a compile. | 4.4; 4.2 | 20.9; 19.5 |
| The overlay is moved into the scene, so one unmount interrupts all processors in place of two. | 4.5; 4.1 | 22.1; 19.4 |
| The builder makes the output's directories. The overlay copied each, with a round trip to FUSE. | 4.2; 4.1 | 19.7; 18.5 |

The supervisors save about 0.3 ms. No gain in the total stands out from the noise.

## Results leave on a beat

Schedulers and caches took 6.6 ms, where they take 0.75 of a trivial step. I had blamed the records of observations. A profile showed wake-ups, messages and syncs instead: at 400 steps a second, few results share any.
So while a build has two more rounds of steps ready for the whole pool, its leases say `unhurried`. A workspace step of 10 to 250 ms then stores its outputs at the next multiple of 50 ms by the clock. Its slot is already free.

| | schedulers | caches | beyond ninja | the build, s |
| --- | --- | --- | --- | --- |
| without | 3.4; 3.2 | 3.5; 3.4 | 23.7; 23.1 | 10.7; 10.5 |
| with | 2.2; 2.1 | 2.3; 2.2 | 19.8; 19.2 | 10.8; 10.9 |
| with, at 8,000 edges | 2.0 | 2.0 | 17.9 | 19.7 |

Ninja itself took 24.8 ms an edge in this series, and 27 to 29 in the others, so compare only within one. In a trial, beats of 20 and 60 ms saved 2.0 and 2.7.
At first ordinary steps waited too. `load trivial` then ran 4,775 and 5,548 steps a second, and 5,678 in the one run without that ended in time. That settles nothing, so they no longer wait.
Nor does a step whose build has a stake in it, which leaves out most steps that have run before.

## What is left

| role | ms at 4,000 edges | of which, by profiles |
| --- | --- | --- |
| the step's processes, beyond ninja's | 2 to 5.6 | waits for FUSE and the tracer, the overlay, the log of look-ups; not told apart |
| builders | 5.3 | FUSE 1.0, calls to caches and the leader 0.9, Go's scheduler and collector 0.9, emptying the cell 0.5, the outputs and the record 0.6 |
| supervisors | 4.1 | the tracer 1.3, mounts and unmounts 1.0, Go's monitor and scheduler 0.9, installing the filter 0.2 |
| caches | 2.2 | |
| schedulers | 2.1 | |

The aim is met with little room, and 10 ms is out of reach of small changes. It would take cells that keep their scene and filter, and look-ups that need no round trip.
The build still takes 2.5 times as long as ninja's.

| cold build | cores | ninja's mean edge | ninja's CPU, s | Quarry's | ratio |
| --- | --- | --- | --- | --- | --- |
| GEOS | 32 quiet | 1.07 s | 413 | 475 | 1.15 |
| Pixman, 37 edges | 32 quiet | 0.75 s | 29.8 | 39.6 | 1.33 |
| libgit2 | 3 busy | 0.46 s | 109 | 137 | 1.25 |
| libuv, 39 edges | 3 busy | 0.26 s | 11.3 | 15.7 | 1.39 |
| curl | 3 busy | 0.22 s | 54.4 | 70.9 | 1.30 |
| GSL | 3 busy | 0.21 s | 167 | 244 | 1.46 |

Each is one run, before the beat, and on the busy cores the load differed between the two builds. So 1.2 is missed by small projects and on few cores.
Of libgit2's 28 s, 18 are in the nodes, mostly in storing the program and in eight nodes' timers over 56 s.
