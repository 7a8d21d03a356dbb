# A translated `make` misjudged a file among the sources

**Superseded** by [two orders of the sources](../translation-two-orders.md).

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

**How it showed.** A grammar was edited, and the builder lacked the tool that makes its parser. The old parser was used, as in 0.8.

**Cause.** That is the same input as a release that comes with its parser, and failing both had [refused ordinary releases](translation-replaced-an-edit.md).

**Fix.** They are made different inputs. `quarry init` sees the times, and puts a mark of each up-to-date target's sources into the generator's variables. A target whose tool is absent is kept only while its mark holds.
Otherwise make tries its rule, and the failure gives the new mark.

**Cost.** A recipe that was written by hand, or by an earlier `quarry init`, fails for such a release until it has the mark. So does any after the sources have changed.
A mark covers only the sources that the makefile's text names. Automake's own rules are [still passed over](translation-unseen-comparisons.md).

**Tests.** `TestTranslatedMakeTakesNoOutdatedFileForAShippedOne` and `TestInitNotesAShippedFileUntilItsSourceChanges`.
The case "shipped" of `TestTranslatedMakeReplacesNoFileOnAGuess` had demanded the opposite of the first for the same input. It now demands the refusal, and the second demands the build.
