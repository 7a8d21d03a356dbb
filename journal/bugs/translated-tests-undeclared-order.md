# A translated test misses the files of an earlier test that it does not declare

Fixed where the suite passed. Open where a test fails alone for want of a file that it does not name.

**Found by.** A tester of real projects.

**How it showed.** One test writes a log, and the next demands that it has no error, with no `DEPENDS`. Alone it found no log, and passed. Plain `ctest` fails.

**Cause.** Each test ran alone, and nothing asked whether that mattered.

**Fix.** Each test leaves a tree with a link at every path that it has made, changed or removed. Its step is asked for again over the trees of all other tests.
A link differs from a file, a directory and nothing in every kind of look, so that is a hit only if the test has looked at none of those paths. If all are hits, each test does in any order what it did alone.
Otherwise the project's own tool runs the whole suite in one step, one test at a time. CTest's logs and `__pycache__` do not count.
My first version missed files that a cleanup fixture or a hook removes within the same step. A suite with either now always runs in order too.

| other way | why not |
| --- | --- |
| Always run the whole suite too. | Every edit would run every test. |
| Refuse tests that share a path. | Fixtures, coverage counters and a common scratch file are ordinary. |
| Run a test again over the real files of earlier ones. | A fixture would run over its own files, and the steps would form one chain. |

**Cost.** Each test lists the tree twice. A suite that shares a path, as through a fixture or a file left in `/tmp`, runs once more after any edit that reaches a test.
A test that has stopped sharing may count as one that shares until the others leave different paths. Earlier results are no hits, since tests run the `quarry` program.

**Fix for a test that fails alone.** If its command and its output name an absent file, and up to 16 earlier tests name that too, it runs again after those. The suite then runs in order, so a flaky test gains nothing by that second try.
It costs such a failure those runs, and each other failure a listing.

**Open.** A test that needs a file which no command names still fails, as under `ctest -R`. To forgive it, every failure would have to wait for all tests before it, one at a time. Declare `DEPENDS`.

**Tests.** `TestTranslatedTestReadsAnothersFile`, and those of `translation_order_test.go`. `TestTranslatedTestNeedsAFileThatItDoesNotName` is expected to fail.
