# A translated command that compares times with no sign of it finds them equal

Open.

**Found by.** An audit of the manual's limits.

**How it shows.** A compiled program, an imported module, `#pragma GCC dependency` or a command that is pieced together asks which of two files is newer.
Both are sources, or come from one edge. The result differs from ninja's, and is recorded. A time that was noted in a form of its own, and a file in `~/.cache`, are lost in the same way.
Even with a sign, two sources stay level if neither is known for a product and the command does not spell out their names. So do the files that come with a release of Automake's, if the builder lacks the tools that make them. For a test, so do two files of one edge.

**Cause.** [The signs](translation-flattened-times.md) are read from text.

**What was tried.** Those signs. `stat` gives a time together with the kind and size, so refusing each edge that calls it on two level files would refuse nearly all.

**Left to try.** Run each custom edge under two opposite orders, and fail if its files differ. That needs a third run to tell an edge that merely varies, and times on sources that cost no copy.

**Test.** `TestTranslatedEdgeComparesTimesWithNoSign`, expected to fail. `--together` avoids it for built files.
