# A translated edge that varied with no sign failed once its outputs were collected

**How it showed.** An edge wrote the date into a file. After the retention time, the build failed as `nondeterministic`, until the step was quarantined.

**Found by.** An audit of the manual's limits.

**Cause.** A step either was compared by `--check` and had to repeat for ever, or neither. The translation chose the second only for [edges that are known to vary](translation-after-retention.md).

**Fix.** Every translated edge has a mark. When its outputs are gone, its rerun is tentative, so one that differs is no conflict. The entry then lapses, under the same proof as an unreproducible one. `--check` and audits compare as before.

**Rejected.** A field of the recipe: the client's program translates, and a builder of 0.8 may seal. So the mark is a name in `discard`. A lapse without the rerun: every collected compile would cost each scheduler a row for good.

**Cost.** Such an edge runs twice, and its build is evaluated again. Each hit takes one more look-up in a map. It needs protocol 9, under which the ledger lets any entry lapse that an evaluator names.

**Tests.** `TestTranslatedEdgeThatVariesBuildsOnceCollected`. `TestTranslationsRepeat` shows that `--check` still finds one.
