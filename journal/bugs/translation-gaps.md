# What a translation's steps did not hand on

**How it showed.** In these cases `quarry ninja --recipe` left other files than ninja would in that step, and did not notice.

**Found by.** A review of the fixes to the translation.

**Cause.** A step can tell a later one only what is in its output, and that must be the same in each run. Each gap is a fact that differs between runs.

| case | tried at first | now |
| --- | --- | --- |
| All files that one edge or the generator writes have one time for later edges, so `cp -u` or `make` there cannot tell which is newer. | Noting the order of their times: `--check` of a CMake project with one source failed in 3 of 5 runs. Noting only pauses of 50 ms failed in 2 of 5, and on Meson. | Right with `--together`. Otherwise it cannot be told. |
| An edge writes a file's time down in a form of its own, and a later one compares it. | [Searching outputs for dates](translated-noted-times.md). | [`--check` names the edge](../translation-clock-times.md), and `--together` mends it. |
| An edge leaves something in `/tmp` under a name that the project does not spell out. | Searching the project's text for the name. | Right. |
| An edge asks where a file's holes are. | [Making holes of all zeros](translated-holes.md). | A named failure for a hole of 4 MiB, and right with `--together`. Smaller ones cannot be told. |
| The generator sets a high `ulimit -u` or hard `ulimit -n`. | [Handing on low ones](translated-low-limits.md). | [Handed on](translation-small-gaps.md), since a step can now tell it from the builder's own. |
| Outside a step, a directory beyond the project is absent. | [Reading the shell's text](translated-shell-text.md). | That mode is deleted. |

**Fix.** [A translation that does not guess](../translation-without-guesses.md) has the design, its cost, and the proofs of what cannot be told.

**Tests.** `TestTranslationRunsEdgesTogether`, `TestTranslatedFilesKeepTimesThatWereWrittenDown`, `TestTranslatedEdgesSearchBeyondTheProject`, and the rows on `/tmp` in `TestTranslationHandsOnMoreThanBytes`.
