# A mark hides an edit of a source that another rule names

Open, and a regression from 0.9. Found by a tester of [the two orders](../translation-two-orders.md).

**How it shows.** A makefile has `app: a.c` with a recipe, and `app: a.h` on another line or in an included file. After `make` and `quarry init`, an `#error` in `a.h` is ignored, and the build exits with 0. A failing test behind such a stamp passes too.

**Likely cause, not confirmed.** A mark covers one rule's prerequisites, but `trustShipments` then takes the target for newer than every source.

**To try.** Have a mark cover the prerequisites of all of its target's rules, or fix its order only against the files that it covers. No fix was tried.

**Test.** `TestTranslatedMakeHeedsASourceThatAnotherRuleNames` is expected to fail.
