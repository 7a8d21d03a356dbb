# `-o` deleted a directory of sources, or stopped halfway at a read-only one

**How it showed.** `quarry build -o .` replaced the source directory `app` by the output of that name. And where an earlier output held a read-only directory, `-o` left the outputs of two builds, or its scratch directory.

**Found by.** A tester of the clients found the second. The first was found by reading.

**Cause.** `-o` replaced whatever had an output's name, and learnt only by trying whether it could.

**Fix.** `quarry build` refuses, before it submits, if a directory that it would replace holds a source or a recipe file of the build, or if `-o` names a source directory in which one would be replaced. `-o` replaces nothing if it may not change one of the directories.

**Tests.** `TestNoOutputReplacesADirectoryOfSources` and `TestNoOutputIsReplacedIfOneHoldsAReadOnlyDirectory`.

**Cost.** A build that feeds on its own earlier output directory must now write elsewhere and move it. One more system call for each old directory, not measured.

`quarry wait -o` does not know the sources. It replaces what is there, as its help says, and so does `build -o` for a single file, or for a directory deeper inside a source.
