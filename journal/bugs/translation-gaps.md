# What a translation's steps still do not hand on

Open. In these cases `quarry ninja --recipe` can leave other files than ninja would in that step, and does not notice. `TestTranslationGaps` in `test/e2e` has a marked row for each.

**Found by.** A review of the fixes to the translation.

A step can tell a later one only what is in its output, and that must be the same in each run. Otherwise `--check` fails, and so does every build once the output has been collected. Each gap is a fact that differs between runs.

| case | what was tried |
| --- | --- |
| All files that one edge or the generator writes have one time for later edges, so `cp -u` or `make` there cannot tell which is newer. | Noting the order of their times. Which files share a tick of the clock varies, and `--check` of a CMake project with one source failed in 3 of 5 runs. Noting only pauses of 50 ms failed in 2 of 5, and on Meson. Refusing would stop every nested `make`. |
| An edge writes a file's time down in a binary file or in a form of its own, and a later one compares it. It finds another time. | [Tar, ninja, seconds since 1970 and ISO dates are mended](translated-noted-times.md). Other forms cannot be told from other data: four given bytes occur by chance in large files. Fixed times in 2000 suit this case, but [are wrong beside any date](translation-times-links-limits.md) that has passed since. |
| An edge leaves something in `/tmp` under a name that the project does not spell out. For a dot directory, that is a path which is in neither its command nor a script that the command names. | Handing on all of `/tmp`. An edge that calls `mktemp` then did not repeat. Refusing would stop the tools that keep state in the home. |
| An edge asks where a file's holes are, as `tar -S` does. Zeros that were written beside a hole are holes too, and a file whose holes are all under 4 MiB has none. | [A file with a large hole stays sparse](translated-holes.md). The exact holes depend on the builder's file system and on its page cache, so noting them would not repeat. |
| The generator sets `ulimit -u` to 4,096 or more, or a hard `ulimit -n` of 524,288 or more. Edges have their builder's. | [Lower limits are handed on](translated-low-limits.md). A higher one could be the builder's own, which must not reach the recipe. A step can neither see its init in `/proc` nor ask for its limits. |

Outside a step, a directory beyond the project is absent if only a program names it, a generated response file, or flags that a script computes: `TestTranslationOutsideAStepMindsAnyProgramsSearch`. [Reading the shell's text](translated-shell-text.md) finds the rest. Only running the program would tell.

**Cost.** None, since none of those attempts was kept.

**Left to try.** The order of an edge's system calls repeats where its clock does not, unless it works in parallel. The sandbox would have to report that order. A pipeline or `make -j` in an edge, which repeats today, would then not.

An edge that does not repeat under ninja need not here either. `--check` fails on GCC's precompiled headers, and on an `ExternalProject`, whose own CMake and ninja write logs.
