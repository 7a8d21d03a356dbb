# A translated `make` kept more kinds of old product

**Superseded** by [two orders of the sources](../translation-two-orders.md).

**Found by.** A tester of `quarry init`.

**How it showed.** An edit was missing from the result if `make` ran while the project was configured, or behind `env -u` or `nice -n`. So it was if the target was a directory, was made from a prebuilt library, or was ignored by a pattern with `**`. After a new `.gitignore`, the edge was a stale hit.

**Cause.** [Products were aged](translation-flattened-times.md) only for edges and tests, only if they were files, and by their endings alone. Launchers' flags and git's patterns were misread. The builder did not see the search for a `.gitignore`, a makefile or a build directory.

**Fix.** `quarry --watch-links` and `quarry meson` age products too, and the translation levels them again. A target is older than each product that it is made from. Those searches are observed.

**Cost.** While configuring, an ignored text under a computed rule is not made again, since nothing can [listen to make](translation-guessed-products.md) there. A generator that begins with plain `cmake`, as 0.8 wrote it, gets none of this.

**Tests.** `TestMakeThatRunsWhileConfiguringRemakesProducts`, `TestTranslatedMakeRemakesMoreKindsOfProduct` and `TestCommandsThatCompareTimes`.

**What went wrong.** A second tester found that an aged target kept its time in a copy, where make replaced the user's edit unseen. Copies are now checked too, so that is refused by name, as in the original. 0.8 kept that file, edited or outdated.
And a target that CMake itself wrote was blamed on a make that never ran. It now counts only if its makefile was read.
