# A translated command that compares times with no sign of it finds them equal

Fixed for the files of an edge, for `~/.cache`, and by [two orders of the sources](../translation-two-orders.md) for sources, the generator's files and tests. Open in a few narrow cases.

**Found by.** An audit of the manual's limits.

**How it shows.** A compiled program, an imported module, `#pragma GCC dependency` or a command that is pieced together asks which of two files is newer.
The result differs from ninja's, and is recorded. A file in `~/.cache` was lost in the same way.

**Cause.** [The signs](translation-flattened-times.md) are read from text.

**Fix.** An edge gets the order of each earlier edge's files, and what that added to `~/.cache`, from [a second run](../translation-encores.md). That entry has the cost, and the attempts that failed.
A compile that names `/tmp/.cache` gets it too.

**Later fixes.**

- **`cp -u` and then `tar`.** The archive holds a time, so its differences were put down to that, and the last order's file was kept. Now a command whose files vary is refused if it reads a source in only one order. The tracer reports each file once for the whole step. So a source that the first order has opened is made anew, and its time of access tells of the second. Setting the time of an input was tried first, and failed: an overlay keeps such a file's time of access still.
- **"Newer than both".** Two opposite orders leave one of any three sources in the middle. A source that the command writes now lies at an end, which covers a script that spares its target.
- **A compiled program while configuring.** The generator is now tested if it ran a program that lies in the project or that it has built. A check such as `try_run` counts only if a source was first asked about while it ran.

**What is open.**

| files | why |
| --- | --- |
| Two sources that a command opens, and then asks about by their descriptors. | `cat` and the C library make the same call for each file that they open, so no observer can tell a comparison from a read. Counting every opened file was tried. It refuses this case, but an edge that only reads its files then runs three times, and so would nearly every script. |
| Two sources that a check such as `try_run` compares, if CMake or Meson has asked about both before. | The attempt above fails here, since the tracer reports each path once, and not who asked. Meson runs a check in every C project and asks about every source, so to count each check would configure all of those at least three times. The tracer would have to name the program. |
| Two sources whose order shows only in a file that varies by chance, holds a time or is a log, unless only one order reads a source that the level run did not. | No number of runs can tell what made such a file differ. |
| Three or more sources that the command only reads, and that must all be in one order. | A command can single out any order that was not tried. There are 6 orders of three sources and 3,628,800 of ten, and each takes a run. |
| Two Python modules that a test reads, with no sign in its script. | Python asks for the status of each, so every test in Python would run three times. |
| Two of one compile or link. Any two in a compile. | To set a file's time copies it, and compiles are most of a build. |
| A time that was noted in a form of its own. | See [the clock's times](../translation-clock-times.md). |
| An entry of `~/.cache` that no command names, if its writer varies or has a rival, or a test reads it. | It cannot be told from a tool's own cache. |

**Tests.** `TestTranslatedEdgeComparesTimesWithNoSign`, `TestTranslatedProgramsFindTheOrderOfAnEdgesFiles` and `TestTranslatedEdgesFindTheCacheWithNoSign`.
Also `TestTranslatedEdgeComparesTheGeneratorsFilesWithNoSign` and those of `translation_trial_test.go`.
These are expected to fail: `TestTranslatedProgramComparesSourcesThatItHasOpened`, `TestTranslatedGeneratorChecksTheTimesOfSourcesThatItHasAskedAbout`,
`TestTranslatedEdgeAsksWhetherThreeSourcesHaveOneOrder`, `TestTranslatedEdgeNotesAnOrderBesideTheClock`,
`TestTranslatedCompileComparesTheTimesOfSources` and `TestTranslatedTestComparesTheTimesOfModulesThatItImports`.
