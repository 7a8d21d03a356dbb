# A translated Meson test lost what the translation did not know

Fixed.

**Found by.** Two testers, who compared `tests` with `meson test` under Meson 1.0 and 1.12.

**How it showed.** The suite passed without a variable named `app.strict`, without `expected_exitcode`, and with errors from valgrind.
It failed for a jar, and for a cross build whose test Meson skips.

**Cause.** Each test was spelled out again as a project of its own, from a fixed list of fields, and ran through `/bin/sh`.
Other fields were dropped, dash dropped odd names, and Meson no longer saw which program or wrapper it ran.

**Fix.** The generator copies Meson's own records of the test and of the default setup, whatever their fields, into pickles that repeat.
The step puts those into an empty project, and the Meson that configured runs them. Meson also says which tests the setup excludes.
Only the directories that Meson itself adds to `LD_LIBRARY_PATH` are sorted. Before, the project's were too.
Tests no longer get `PYTHONDONTWRITEBYTECODE`.

I did not hand on the private directory as it is. All tests would run again whenever the generator did.

**Cost.** One more call of Meson in a generator whose setup excludes suites. Earlier results are no hits, since each test's step runs the `quarry` program.

**Test.** `TestTranslatedSuitesGiveMesonsVerdict`. The two finds under Meson 1.12 were rerun by hand.
