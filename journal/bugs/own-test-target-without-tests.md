# A project's own `test` target passes without a test

Open. Found by a tester of the rule that `tests` fails where there is no test.

**How it shows.** A project defines the target `test` itself, and runs `ctest` there. CTest finds no test and exits with 0, so the output `tests` passes.

**Cause.** Quarry runs such a target whole, as one test. The target may run scripts too, so an empty list of CTest's does not show that nothing was tested.

**To try.** From 3.26 on, CTest takes `CTEST_NO_TESTS_ACTION=error` from its environment. That would also fail a target which has scripts beside an empty CTest.

**Test.** `TestTranslatedSuiteFailsIfTheProjectsOwnTargetFindsNoTest` is expected to fail.
