# A cached option keeps its value when its default changes

**Open.** A wrong answer, found on the real zlib. `option(FAST "" OFF)` becomes `ON`. A fresh directory has it on, and the build keeps it off, under `--strict`, as ninja does.

**Cause.** CMake's cache [does not say](unlisted-generator-sources.md#a-cached-value-has-no-fix) whether the user gave a value.

**A way to a partial fix.** Record the defaults of a first run, and fail when one changes that the cache still has. That would also refuse a user who gave the old default on purpose, and would miss a change from before the first build.

**Test.** `cmake/option_gets_another_default`, marked.
