# A translated `make` replaced an edited file, or wanted a maintainer's tool

**Superseded** by [two orders of the sources](../translation-two-orders.md).

Fixed. [Two guesses remained](translation-guessed-products.md).

**Found by.** A tester of real projects, who tried [the fix for flattened times](translation-flattened-times.md).

**How it showed.** Under `config.h: config.def.h`, the program was built from the default in place of the user's edit. A release that came with its parser failed for want of `ragel`.
0.8 had built both rightly. And a recursive `make` kept an outdated header, as in 0.8.

**Cause.** Each target of a makefile was taken for outdated. But an edited target and an outdated one are the same input to a step, so either guess can be wrong.
Makefiles in directories that a loop names were not read.

**Fix.** The target is still made again, and the step fails by name if it comes out with other bytes while its prerequisites have not changed.
Programs, objects, depfiles, declared outputs and ignored binary files are exempt. A target whose rule calls an absent tool is kept [if it is known to be up to date](translation-guessed-products.md). All makefiles below one that calls `make` are read.

A `.gitignore` does not settle it, since many projects ignore the very `config.h` that users edit.

**Cost.** An edited or outdated target, or one from another version of its tool, is refused until the user touches it in the generator, removes it or declares it.

**Test.** `TestTranslatedMakeReplacesNoFileOnAGuess`. The case "checked-in target" of `TestTranslatedEdgesRemakeProductsAmongTheSources` had demanded the guess.
It now demands the refusal, and the new file once the old one is removed.
