# A translated project skipped the second of two copies to one place

Fixed. The fix below has given way to [two orders of the sources](../translation-two-orders.md), which also hold below a makefile.

**Found by.** A tester of `quarry init`.

**How it showed.** `file(COPY)` or `install` laid a board's files over the defaults. The defaults stayed.

**Cause.** CMake skips a file whose destination has the source's time, and all sources have one time.

**Fix.** For a generator, edge or test whose scripts have `file(COPY)` or `rsync`, the sources of one name that it may copy get different times, unless make may work on them. Their copies are made level again afterwards. A command that installs has `CMAKE_INSTALL_ALWAYS=1`.

**Cost.** Such a step depends on those sources, which are all that share a name if a variable says what is copied. Installed files have the clock's time. A copy in a script that the build itself unpacks has [no sign](translation-unseen-comparisons.md).

**Tests.** `TestTranslatedCopiesLayOneSourceOverAnother`. `TestTranslatedGeneratorThatCopiesOutlastsAnEdit` guards the cost.

**What went wrong.** A second tester found that these times reached `make` in a copy of a directory, and `IS_NEWER_THAN`. Files below any makefile but the project's top one, and those that such a script names, now stay level, so an overlay among them is still skipped.
`TestTranslatedCopiesBelowAMakefileLayOneSourceOverAnother` showed that, and passes now.
