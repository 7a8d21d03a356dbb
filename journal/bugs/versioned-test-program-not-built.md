# A test's program was not built if it had a version

**Found by.** A tester of the fix for [a command that nobody had asked for](test-ran-an-unasked-command.md).

**How it showed.** A test failed if its program was outside `all` and had a `VERSION`. So did one that named the soname of such a library.

**Cause.** Outside `all`, only the outputs of a linker were added. These names are symbolic links, which CMake makes by rules of their own.

**Fix.** The outputs of those rules count too.

**Test.** `TestATestGetsItsOwnProgramsThoughTheyHaveVersions`.

**Cost.** None.
