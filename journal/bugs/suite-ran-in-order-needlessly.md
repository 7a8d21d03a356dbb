# A translated suite ran once more in order, though its tests shared nothing

**Found by.** `TestTranslatedTestsThatShareNothingRunOnce`, on a loaded machine. That test was then narrowed, and is now as it was.

**How it showed.** Of 36 such suites, built six at a time on three schedulers, 13 had a test whose [second ask](translated-tests-undeclared-order.md) missed. Built one at a time, none of 40 had, with busy processors or without.

**Cause.** A scheduler that does not lead hears of a result from the leader, often before its own copy of the ledger has it. It then searched that copy for the test's observations.

**Fix.** After the answer for an unreproducible workspace step, as each test is, the evaluation waits until the copy has that entry. None of 72 suites then missed.
Other steps do not wait, since a miss only repeats them.

**Cost.** That wait, in turns of 5 ms. If it lasts, the leader moves the build.

**Wrong guesses.** That other projects' tests crowded out the observations, and that the search came before the merged directories were stored.

**Test.** `TestABuildGoesOnOnlyOnceTheCopyHasWhatItsTestObserved`.
