# A test that wrote to its copied data made the next build stale

**Found by** a tester of CMake projects, before a release had it: `file(COPY data ...)`, a test that appends to the copy, `ctest`, and a build.

**Cause.** Every edited file of the generator's in the build directory failed the build, used or not.

**Fix.** A plain copy of a source fails it only if an edge reads the copy, or before an action other than the tests, which could ship it. Until then the manifest is listed, so `--strict` does not pass, and `--redo` makes the copy again. A configured file may itself be a product, and fails the build as before.

**Cost.** `install` after such a test still takes `--redo`.

**Test.** `cmake/test_writes_to_its_copied_data`.
