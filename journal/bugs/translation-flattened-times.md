# A translated command compared times that had been made equal

**Superseded** by [two orders of the sources](../translation-two-orders.md).

Fixed for commands that show a sign of it. [The others are open](translation-unseen-comparisons.md).

**Found by.** A tester of daily work, and an audit of the manual's limits.

**How it showed.** A nested `make` kept an object from a build on the user's disk, and ignored an edit. `cp -u` chose the older of two files of one earlier edge.
A test found built files no newer than the sources. An edge missed what an earlier one had put in `~/.cache`. `--check` passed each.

**Cause.** All sources have one time, and all files of one edge had one, so that its output would repeat.

**Fix.** The package `skim` reads a command and the scripts that it calls. If one may compare times:

- The edges before it hand on their real times, and are unreproducible. So does the generator, if the command names two of its files.
- Products among the sources become older than the rest, so they are made again. A declared output does so with no sign too.
- If it spells out a comparison of two files that are still level, it fails by name.
- A test gets the times that an edge would.

Likewise, the edges before one that names `~/.cache` hand that on.

| other way | why not |
| --- | --- |
| Refuse a declared output among the sources. | It refuses every project that was once built on the disk, and misses undeclared objects. |
| Every edge hands on its order. | No custom edge would repeat, so `--check` would find nothing. |
| `make -B`. | The install step of an `ExternalProject` would build all again. |

**Cost.** `--check` passes over those earlier edges, and a later custom edge may wait a few seconds for the clock. The generator runs again after an edit to a script that an edge calls.
A checked-in target of a makefile is made again, and [must come out the same](translation-replaced-an-edit.md). Earlier results are no hits, since these steps run the `quarry` program.

**Tests.** Those of `translation_ages_test.go`, `TestTranslatedEdgesFindWhatEarlierOnesLeft`, `TestCommandsThatCompareTimes`,
and `TestCopyOfARealTimeIsNotedAlikeWheneverTheEdgeRuns`: the note of a copied real time used to depend on when the edge ran.
