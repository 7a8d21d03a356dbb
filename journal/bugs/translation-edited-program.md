# A translated `make` replaces a program that was edited by hand

**Found by.** A second reader of `TestTranslatedMakeRemakesMoreKindsOfProduct`.

**How it showed.** A program lay among the sources, beside its makefile. It was patched after `quarry init`, and nothing else changed. Real make kept it. The translation built it again, and succeeded.

**Cause.** Each ELF file counted as a product, which is always made again, although [the record](../translation-recorded-order.md) showed that only it had changed.

**Fix.** Such a program is now treated like any other edited source: if make would replace it with other bytes, the step fails and names it. After a new `quarry init` it is kept, as on the disk. `TestTranslatedMakeReplacesNoProgramThatAloneWasEdited` compares with real make. The case "from a prebuilt one" of the first test had demanded the wrong answer, since it never edited the library. It does now.

**What is left, and why.** Take a program and its source that have both changed. Either the user ran make and then edited the source, which is daily work, and make builds it again. Or the user edited the source and then patched the program, and make keeps it. The two checkouts can have the same bytes, and differ only in times, which sealing drops by contract. So one answer serves both, and to refuse would refuse the first. The same holds for objects, libraries and files that the record does not have. `TestTranslatedMakeKeepsAProgramThatWasEditedAfterItsSource` is marked as a limit.
