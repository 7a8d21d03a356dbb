# A file that a failed ninja left among the sources is taken for a source

**Open.** Under real ninja, a script writes an undeclared header among the sources, and fails. It is mended to write none there. `quarry ninja` then compiles with the old header, and says nothing.

**Cause.** Ninja logs no failure. All that is known of the file is that it is untracked and newer than the build directory, and so is every header that a user has just created.
Failing for those would refuse ordinary projects. It is caught only if git ignores it and it lies beside a like file of the edge's.

**Test.** `test/ninja/testdata/rules/left_among_the_sources_by_a_failed_ninja.txtar`. No fix was tried.
