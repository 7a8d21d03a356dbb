# A file that a failed ninja left among the sources was taken for a source

**How it showed.** Under real ninja, a script wrote an undeclared header among the sources, and failed. It was mended to write that in the build directory. `quarry ninja` then compiled with the old header, and said nothing.

**Found by.** The search that opened the round.

**Cause.** Ninja logs no failure. All that is known of the file is that it is untracked and newer than the manifest, and so is every header that a user has just created.

**Fix.** Such a file is in doubt if an edge reads it in place of one with the same name, which an edge before it has just begun to write without reading the first (`doubtNamesakes`). The build fails and names it.

**Test.** `test/ninja/testdata/rules/moved_after_a_failed_ninja.txtar`.

**Cost.** A new, untracked file of the user's that shadows a generated one must be touched once. The time is not measured.

**Open.** If the script now writes no such file at all, the old one is a source (`rules/left_among_the_sources_by_a_failed_ninja`), unless git ignores it and it lies beside a like file of the edge's.
No fix is possible there. A user who writes that file by hand and then edits the script leaves the same disk, and for that user the file is a source. Failing for both would refuse every new header.

**Outcome.** Gone with the guesses at owners. A file of unknown origin in the build directory makes its reader unverified, and any other is a source. See [the new rules](../ninja-rules.md).
