# Testing `quarry ninja` against a clean build

## The problem

A missed input gives no error, only an old or a foreign binary. A test that asserts what a program prints finds only the
hazard that its author had in mind.

## The oracle

| Option | Verdict |
| --- | --- |
| Ninja, incrementally, in a twin directory | Ninja is itself fooled: in its place it failed 25 of the first hand-written cases (`-stand-in incremental`). |
| A clean build in a copy at another path | Outputs that hold the path differ, and those are the ones of interest. |
| A clean build at the same path, with all that tools made moved aside | Chosen. Every file is compared byte for byte, so a case needs no expected values. |

The cases were written before the design was read, and checked with a clean ninja in Quarry's place. As a second check, a build that
called every step portable and never saw the path failed 18 of the 23 second-checkout cases. The other five test sharing and links.

## What the cases found

| Wrong output | Cause |
| --- | --- |
| `sizeof __FILE__` from another checkout | The macro was named on the command line, by an alias of a `-D`, or pasted from two pieces. The search read only the project's files, for whole names. |
| Debug information from another checkout | One call compiled and linked, and the linker compressed the path before the search for it. |
| An old member in an archive, and a header that was no longer generated | An edge on the user's machine found its own earlier output. |
| An edge's change to an earlier output was lost | The changed output was taken for a source, and its edge ran again. |
| A header was skipped, and `test -nt` was false | Steps see one time on all files. GCC tells equal `#pragma once` headers apart by their times. |

## A wrong guess

One second checkout, both longer and with a space, seemed to test two things at once. It tested neither: the space changed the quoting
of commands, so nothing was shared and nothing could leak. Three of the `__FILE__` leaks appeared only with a longer path that had no space.

## Since then

Three wrong outputs were left open at first: `__FILE__` in a system header, an undeclared output that real ninja left, and a planted file at an output's path.
[The second design](ninja.md) mends them. `names_of_types`, `side_output_no_longer_made` and `planted_output` are their tests.
