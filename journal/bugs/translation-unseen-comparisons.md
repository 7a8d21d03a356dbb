# A translated command that compares times with no sign of it finds them equal

Fixed for the files of an edge, and for `~/.cache`. Open for sources, for the generator's files, and in tests.

**Found by.** An audit of the manual's limits.

**How it shows.** A compiled program, an imported module, `#pragma GCC dependency` or a command that is pieced together asks which of two files is newer.
The result differs from ninja's, and is recorded. A file in `~/.cache` was lost in the same way.

**Cause.** [The signs](translation-flattened-times.md) are read from text.

**Fix.** An edge gets the order of each earlier edge's files, and what that added to `~/.cache`, from [a second run](../translation-encores.md). That entry has the cost, and the attempts that failed.
A compile that names `/tmp/.cache` gets it too.

**What is open.**

| files | why |
| --- | --- |
| Two sources, unless one is known for a product or the command spells out their names. Also those of a release of Automake's, if the builder lacks its tools. | No fix is possible. Two trees that differ only in times are one input. `stat` gives a time together with the kind and size, so refusing its callers would refuse nearly all. |
| Two of the generator's. | It is the user's own step, so the translation cannot run it again, and to hand on its real times fails `--check`. |
| Two of one compile or link. Any two in a compile, or in a test with no sign. Two of one edge in any test. | To set a file's time copies it and makes the step depend on it, so every edit would run every test. |
| A time that was noted in a form of its own. | See [the clock's times](../translation-clock-times.md). |
| An entry of `~/.cache` that no command names, if its writer varies or has a rival, or a test reads it. | It cannot be told from a tool's own cache. |

**Tests.** `TestTranslatedEdgeComparesTimesWithNoSign`, `TestTranslatedProgramsFindTheOrderOfAnEdgesFiles` and `TestTranslatedEdgesFindTheCacheWithNoSign`.
`TestTranslatedEdgeComparesTheGeneratorsFilesWithNoSign` is expected to fail.
