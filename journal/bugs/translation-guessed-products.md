# A translated `make` can still misjudge a file among the sources

Open.

**Found by.** A reading of [the fix for edited targets](translation-replaced-an-edit.md).

**How it shows.**

- A file that a `.gitignore` names was edited by hand, and its rule is computed, as by a function of make's. It is made again, and the result lacks the edit. 0.8 kept it.
- A generated file is outdated, no `.gitignore` names it, and the builder lacks its tool. It is used, as in 0.8, where ninja would fail.

**Cause.** Sources keep no times, so each is the same input as ordinary work: a tree that was once built on the user's disk, and a release that comes with its parser.

**What was weighed.** To refuse each ignored file that changes would refuse every log. To keep ignored files would bring back the outdated products, which are far more common.

**Left to try.** Have the client send the order of such files.

**Tests.** `TestTranslatedMakeKeepsAnIgnoredEditUnderAComputedRule` and `TestTranslatedMakeTakesNoOutdatedFileForAShippedOne`, expected to fail.
To avoid it, `touch` the edited file in the generator, or remove the outdated one.
