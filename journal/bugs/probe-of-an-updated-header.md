# A probe keeps its answer after the header that it asked about has changed

**Open.** A wrong answer, found by a tester of CMake projects. `check_symbol_exists` asks about a vendored header, which is then updated. The build keeps the old answer, under `--strict`. A fresh directory cures it.

**Cause.** The generator's try has the cache, and so runs no probe. What probes read is therefore none of its looks.

**A way to a fix.** Record the looks of a first run too, and compare the answers when one changes. That costs a whole configuration in every first build.

**Test.** `cmake/probe_of_an_updated_header`, marked.
