# A mark hid an edit of a source that another rule names

Fixed before any release. Found by a tester of [the two orders](../translation-two-orders.md).

**How it showed.** A makefile has `app: a.c` with a recipe, and `app: a.h` on another line or in an included file. After `make` and `quarry init`, an `#error` in `a.h` was ignored, and the build exited with 0. A failing test behind such a stamp passed too.

**Causes.** There were three guesses.

- After any failure, each marked target was taken for newer than every source, in case its tool was absent. A compiler's error was such a failure.
- Marked targets that shared a source all got one time with their sources. So a file that one rule named was never newer than the other rule's target.
- Any file named `*.d` was taken for a compiler's, and replaced.

**Fix.** All three are gone. `quarry init` [records the real order](../translation-recorded-order.md) of some files, and every other pair is seen both ways.

**Tests.** `TestTranslatedMakeHeedsASourceThatAnotherRuleNames` and `TestTranslatedMakeKeepsAnEditOfATargetWhateverItsName`.
