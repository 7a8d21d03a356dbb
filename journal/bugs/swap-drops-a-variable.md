# A swap dropped a variable that was set all along

**Found by** a tester of CMake projects, before a release had it. A version script was edited to read `CHANNEL`. A build from a new terminal swapped in a header made without it.

**Cause.** The try got only the recorded variables, which had been shown to suffice for the old sources.

**Fix.** They are laid over the user's environment, as are the named ones that were not set. After a swap, or when the project names others, they are checked and recorded again. That costs one more try.

A variable was also missed if only a template such as `v.in.h` named it, since C files were not searched. Now those with `$ENV{` are.

**Tests.** `cmake/generator_comes_to_read_a_variable` and `cmake/variable_in_a_header_template`.
