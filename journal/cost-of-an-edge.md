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
