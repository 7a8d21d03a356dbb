# Compare picks the build of another project

**Found by** a tester of the dashboard. It is open.

**How it shows.** `quarry ninja` runs in one project, in a second, and in the first again. The last build's link compares it with the second project's.

**Cause, as read.** `loadEarlier` goes by the user, the recipe file and the target. Builds of `quarry ninja` have no recipe file.

**A fix to try.** Record their build directory, and go by that too.

**Test.** `TestCompareChoosesAnEarlierBuildOfTheSameProject` is marked.
