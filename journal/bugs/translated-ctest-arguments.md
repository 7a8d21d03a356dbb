# A translated suite dropped `CMAKE_CTEST_ARGUMENTS`

**Found by.** A tester of `quarry init`.

**How it showed.** A test for `-C Release` vanished, `--repeat` and `--timeout` were lost, and an excluded test ran.

**Cause.** Only a final `-C` was taken from the target `test`.

**Fix.** The tests are listed with all its arguments, and each runs with those that do not choose tests.

**Cost.** With such a choice, they are listed twice.

**Tests.** `TestTranslatedSuiteHasTheArgumentsOfNinjaTest`.

**What went wrong.** At first a shell split the arguments, and so ran the later commands of a project's own target `test`. A second tester found that. `TestTranslatedSuiteOfTheProjectsOwnTarget` shows it. Arguments that need a shell now fail the suite by name.
