# `-o` deleted a directory of sources, or stopped halfway at a read-only one

**How it showed.** `quarry build -o .` replaced the source directory `app` by the output of that name. And where an earlier output held a read-only directory, `-o` left the outputs of two builds, or its scratch directory.

**Found by.** A tester of the clients found the second. The first was found by reading.

**Cause.** `-o` replaced whatever had an output's name, and learnt only by trying whether it could.

**Fix.** `quarry build` refuses, before it submits, if what it would replace is or holds a source or a recipe file of the build, or if `-o` names a source directory in which one would be replaced. `-o` replaces nothing if it may not change one of the directories.

**A gap of the fix,** which a tester of it found: a source that was a link, or a single file, was still replaced. Both are now refused. So is a link that the path of a source or a recipe goes through, which the same tester found next.

**Tests.** `TestNoOutputReplacesADirectoryOfSources`, `TestNoOutputReplacesALinkOnTheWayToASource` and `TestNoOutputIsReplacedIfOneHoldsAReadOnlyDirectory`.

**Cost.** A build that feeds on its own earlier output must now write elsewhere and move it. One more system call for each old directory, and for each source once an output exists, not measured.

`quarry wait -o`, and `-o` inside a source directory, [replace only earlier outputs](wait-replaces-sources.md).
