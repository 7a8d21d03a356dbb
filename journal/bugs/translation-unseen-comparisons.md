# A translated command that compares times with no sign of it finds them equal

Open.

**Found by.** An audit of the manual's limits.

**How it shows.** A compiled program, an imported module, `#pragma GCC dependency` or a command that is pieced together asks which of two files is newer.
Both are sources, or come from one edge. The result differs from ninja's, and is recorded. A time that was noted in a form of its own, and a file in `~/.cache`, are lost in the same way.
Even with a sign, two sources stay level if neither is known for a product and the command does not spell out their names. So do the files that come with a release of Automake's, if the builder lacks the tools that make them. For a test, so do two files of one edge.

**Cause.** [The signs](translation-flattened-times.md) are read from text.

**For sources, no fix is possible.** Two trees that differ only in times are one input, so no result is right for both. `stat` gives a time together with the kind and size, so refusing each edge that calls it on two level files would refuse nearly all.

**For built files, two attempts have failed.**

| attempt | the test below | what broke |
| --- | --- | --- |
| Each edge that writes two files hands on their real times. | ninja's result | Such edges no longer repeat: four cases of `TestTranslationsRepeat` failed. To call them unreproducible would leave `--check` almost no custom edge. |
| Each custom edge runs in both orders of two level files, and must leave the same. | a named failure | With only one pair for each edge, it refused the cases "hard links" and "removals" of `TestTranslationLeavesNinjasFiles`, since an edge that changes a file cannot run twice. So it would any that varies. |

**Test.** `TestTranslatedEdgeComparesTimesWithNoSign`, expected to fail. `--together` avoids it for built files.
