# Translated edges missed the generator's limits on open files and processes

**How it showed.** After `ulimit -n 321` in the generator, an edge under `quarry ninja --recipe` found its builder's limit.

**Found by.** A review of the fixes to the translation.

**Cause.** These two limits begin as the builder's, so noting them would have made the recipe differ from builder to builder.

**Fix.** They are handed on if they are below 4,096, which no kernel has by default. So is a soft limit on open files that was lowered. [Others are not](translation-gaps.md).

**Test.** The rows on limits in `TestTranslationHandsOnLinksAndSettings`.

**Cost.** The generator starts one more shell. On a builder whose own limit is that low, it gives another recipe than on the others.
