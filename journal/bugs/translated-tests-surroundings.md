# A translated test did not find what it would under its tool

Fixed.

**Found by.** A tester of `quarry init`.

**How it showed.** A test that had to fail did so for another reason: `cmake --build` applied a patch twice, or `meson compile` lacked its records. Python ran the generator's bytecode of a replaced module. A project's files in `Testing/Temporary` were deleted, or shared unseen. A test with 95 kB of arguments could not start. `DEPENDS` ended at a disabled test. A failure in order left no report.

**Cause.** Steps keep no log of ninja's and no records of Meson's, and gave built files the sources' time. All of that directory was taken for CTest's logs. A test was described in one argument.

**Fix.** A test that compares times gets a log of the edges that have run. Meson's records stay if a test or an edge calls it. A module beside new bytecode gets a later time. Only the logs themselves are left out. A test is described in a file. The run in order has a report.

**Cost.** A generator that keeps Meson's records does not repeat.

**Tests.** Those of `translation_calls_test.go`.
At first a test's ninja still repeated compiles, and the edges behind them: see [what a translated suite runs](../translated-suites.md).

**What went wrong.** A second tester found that the log also listed an edge that had never run, if another had written its output. And a test's arguments were quoted so that `cmake -P` showed no signs.
