# `wait --reports` removed the reports of other recipes

**Found by.** A tester of the clients' fixes. No release had it.

**How it showed.** Two recipes' builds gathered their reports in one directory. The second's generator had failed, and the first's reports were removed.

**Cause.** `wait` has no recipe file, so all builds passed for those of one.

**Fix.** It goes by the file's hash in the build's record, or else by the recipe. `TestAWaitRemovesNoReportOfAnotherRecipe` shows it.

**Cost.** None.
