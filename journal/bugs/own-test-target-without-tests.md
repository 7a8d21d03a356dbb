# A project's own `test` target passes without a test

Fixed. Found by a tester of the rule that `tests` fails where there is no test.

**How it shows.** A project defines the target `test` itself, and runs `ctest` there. CTest finds no test and exits with 0, so the output `tests` passes.

**Cause.** Quarry runs such a target whole, as one test. The target may run scripts too, so an empty list of CTest's does not show that nothing was tested.

**Fix.** The target fails if CTest prints that it has found no test, and no call of it prints a result. So a target with scripts beside an empty CTest fails too, and says why. Its owner removes that call.

`CTEST_NO_TESTS_ACTION=error` would not do. CTest knows it only from 3.26 on, and it would fail a target of which only one call finds nothing.

**Test.** `TestTranslatedSuiteFailsIfTheProjectsOwnTargetFindsNoTest`.
