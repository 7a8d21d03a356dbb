# A translated command that compares times with no sign of it finds them equal

Fixed for the files of an edge, for `~/.cache`, and by [two orders of the sources](../translation-two-orders.md) for sources, the generator's files and tests. Open in a few narrow cases.

**Found by.** An audit of the manual's limits.

**How it shows.** A compiled program, an imported module, `#pragma GCC dependency` or a command that is pieced together asks which of two files is newer.
The result differs from ninja's, and is recorded. A file in `~/.cache` was lost in the same way.

**Cause.** [The signs](translation-flattened-times.md) are read from text.

**Fix.** An edge gets the order of each earlier edge's files, and what that added to `~/.cache`, from [a second run](../translation-encores.md). That entry has the cost, and the attempts that failed.
A compile that names `/tmp/.cache` gets it too.

**What is open.**

| files | why |
| --- | --- |
| Two sources that a command opens, and then asks about by their descriptors. | The C library does that for each file that it opens, and the tracer does not see the call. To count every opened file would run nearly each script three times. |
| Two sources that a compiled program compares while the project is configured. | Every configuration asks for the status of many sources, and it is on the critical path. So only `make`, `rsync`, a script with a sign and a skipped copy start a trial. |
| Two sources whose order shows only in a file that varies by chance, holds a time or is a log. | No number of runs can tell what made such a file differ. |
| Three sources, as in "newer than both", unless a makefile spells out the rule. | Two orders show each pair both ways, but one time in three they miss such an order. |
| Two Python modules that a test reads, with no sign in its script. | Python asks for the status of each, so every test in Python would run three times. |
| Two of one compile or link. Any two in a compile. | To set a file's time copies it, and compiles are most of a build. |
| A time that was noted in a form of its own. | See [the clock's times](../translation-clock-times.md). |
| An entry of `~/.cache` that no command names, if its writer varies or has a rival, or a test reads it. | It cannot be told from a tool's own cache. |

**Tests.** `TestTranslatedEdgeComparesTimesWithNoSign`, `TestTranslatedProgramsFindTheOrderOfAnEdgesFiles` and `TestTranslatedEdgesFindTheCacheWithNoSign`.
Also `TestTranslatedEdgeComparesTheGeneratorsFilesWithNoSign` and those of `translation_trial_test.go`.
`TestTranslatedProgramComparesSourcesThatItHasOpened` is expected to fail.
