# Translated edges missed the generator's limits on open files and processes

**How it showed.** After `ulimit -n 321` in the generator, an edge under `quarry ninja --recipe` found its builder's limit.

**Found by.** A review of the fixes to the translation.

**Cause.** These two limits begin as the builder's, so noting them would have made the recipe differ from builder to builder.

**Fix.** A limit on processes is handed on if it is below 4,096, which no kernel has by default. A hard limit on open files is if it is below 524,288: the builder's own is then part of the system image, and so the same wherever that generator runs. So is a soft limit on open files that was lowered. [Others are not](translation-gaps.md).

**Test.** The rows on limits in `TestTranslationHandsOnLinksAndSettings`.

**Cost.** The generator starts one more shell. So does each edge, on builders with a low hard limit on open files. On a builder whose own limit on processes is that low, the generator gives another recipe than on the others.
