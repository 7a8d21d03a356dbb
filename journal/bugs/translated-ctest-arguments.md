# A translated suite dropped `CMAKE_CTEST_ARGUMENTS`

**Found by.** A tester of `quarry init`.

**How it showed.** A test for `-C Release` vanished, `--repeat` and `--timeout` were lost, and an excluded test ran.

**Cause.** Only a final `-C` was taken from the target `test`.

**Fix.** The tests are listed with all its arguments, and each runs with those that do not choose tests.

**Cost.** With such a choice, they are listed twice.

**Tests.** `TestTranslatedSuiteHasTheArgumentsOfNinjaTest`.
