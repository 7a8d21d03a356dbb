# `quarry test` ran a command that nobody had asked for

**Found by.** A tester of daily work.

**How it showed.** A test checked that a generated source was current. Its scratch file had the name of the output of a command outside `all`, which renews that source. That command ran first, and the test passed. And the usual test that a program does not compile was called "not built".

**Cause.** Each word in CTest's files was taken for a file that a test needs. Every custom edge among those, and each target that `init` had been given, then went to all tests.

**Fix.** Outside `all`, only links are added: a test's program, and a file that it spells in full, as `$<TARGET_FILE:tool>` does. Each goes only to the tests that name it, and no other compile waits for the headers that it needs.

**Test.** `TestATestGetsNothingOutsideAllButItsOwnPrograms`.

**Cost.** A test that relied on another target outside `all` now fails, as it does after `ninja && ctest`.
