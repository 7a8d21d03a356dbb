# A guarded try_compile kept its old answer

**Found by** a tester of CMake projects. A release changed the source of a `try_compile` within `if(NOT DEFINED X)`, as curl has them. The program kept the old answer, under `--strict`.

**Cause.** Answers are known in the cache by their lines of help, and only those of CMake's modules were listed.

**Fix.** Those of `try_compile` and `try_run` count too. Such projects now pay for a first run in a view after a regeneration.

**Test.** `cmake/guarded_try_compile`.
