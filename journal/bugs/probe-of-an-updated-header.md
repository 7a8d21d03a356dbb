# A probe kept its answer after the header that it asked about had changed

**Found by** testers of CMake and Meson projects. `check_symbol_exists` or `get_define` asks about a vendored header, which is then updated. The build kept the old answer, under `--strict`. So it did after an edit of a `try_run` source, and for a value that the project caches itself.

**Cause.** The generator's try has the cache, and so runs no probe. What probes read was none of its looks.

**Fix.** [A first run](../ninja-first-run.md) is tried too, and has looks of its own. That page has the cost.

**Tests.** `cmake/probe_of_an_updated_header`, `cmake/old_result_of_a_program` and `meson/old_defaults_and_answers`.
