# A translated `make` misjudged a file among the sources

Fixed for an edit under a computed rule. Open, with no fix possible, for an outdated file whose tool is absent.

**Found by.** A reading of [the fix for edited targets](translation-replaced-an-edit.md).

## An edit under a computed rule

**How it showed.** A file that a `.gitignore` names was edited by hand, and its rule was computed, as by a function of make's. It was made again, and the result lacked the edit. 0.8 kept it.

**Cause.** Ignored files are made older, but only those with a rule in the makefile's text were checked afterwards. To check them all would refuse every log.

**Fix.** GNU make now says which rules it follows, through a file in `MAKEFILES`. Such a target is checked like any other: the step fails by name if it has other bytes while its prerequisites have not changed.

**Cost.** An outdated file of that kind is refused too, since it is the same input. The command has two more variables if git ignores a text file outside a build directory.
Another `make`, a makefile that names `MAKEFILES` itself, and a path with a space are not heard: those are [comparisons with no sign](translation-unseen-comparisons.md).

**Tests.** `TestTranslatedMakeKeepsAnIgnoredEditUnderAComputedRule` and the case "ignored file" of `TestTranslatedEdgesRemakeProductsAmongTheSources` had demanded opposite guesses for one input.
Both now demand the refusal, and then their file once the user has said which it is. `TestTranslatedMakeRenewsIgnoredFilesThatAreNoEdits` has what must not be refused.

## An outdated file whose tool is absent

**How it shows.** A generated file is outdated, no `.gitignore` names it, and the builder lacks its tool. It is used, as in 0.8, where ninja on the user's disk would fail.

**Why no fix is possible.** Take a release that comes with its parser, and `touch` the grammar. Ninja builds the first tree and fails on the second. Content keeps no times, so both are one input, and must have one result.
Only the absent tool could tell whether the bytes agree. Failing both was tried, and [refused ordinary releases](translation-replaced-an-edit.md). The result is that of ninja in the generator's step.

**Test.** `TestTranslatedMakeTakesNoOutdatedFileForAShippedOne`, expected to fail. To avoid it, remove the outdated file.
