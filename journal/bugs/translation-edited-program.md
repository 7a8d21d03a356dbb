# A translated `make` replaces a program that was edited by hand

**Found by.** A second reader of `TestTranslatedMakeRemakesMoreKindsOfProduct`.

**How it showed.** A program lay among the sources, beside its makefile. It was patched after `quarry init`, and nothing else changed. Real make kept it. The translation built it again, and succeeded.

**Cause.** Each ELF file counted as a product, which is always made again, although [the record](../translation-recorded-order.md) showed that only it had changed.

**Fix.** Such a program is now treated like any other edited source: if make would replace it with other bytes, the step fails and names it. After a new `quarry init` it is kept, as on the disk. `TestTranslatedMakeReplacesNoProgramThatAloneWasEdited` compares with real make. The case "from a prebuilt one" of the first test had demanded the wrong answer, since it never edited the library. It does now.

**The second bug.** Take a program and its source that have both changed. Either the user ran make and then edited the source, and make builds it again. Or the user edited the source and then patched the program, and make keeps it. The two checkouts differ only in times, so this was called a limit. An audit of the known bugs showed that to be wrong: the client sees those times at each build.

**Its fix.** If a recorded program has other bytes, the client records the order anew for that command, with objects and libraries too. A first try did so only if the program was newer than all changed files, and lost the patch after an edit of a README. `TestTranslatedMakeKeepsAProgramThatWasEditedAfterItsSource` has lost its mark, and `TestTranslatedMakeKeepsAPatchedProgramThatIsLinkedFromObjects` is new. The case "edited after init" now demands make's file in place of a refusal. `TestTranslatedMakeRemakesMoreKindsOfProduct` now dates its edits, since real make keeps the program if they fall in one tick.

**Cost.** For a recipe with a record, each command lists the project once more, and reads the recorded files. A checkout with such a program is configured again, and shares that nested build with nobody.

**What is left.** `init` records no objects and libraries, so a patch of one of those alone is still lost, as is one of a program that the record lacks, or whose objects git ignores. `TestTranslatedMakeKeepsAnObjectThatWasEdited` is marked for that. The client for macOS records nothing anew, and neither does a recipe that another one uses.
