# `quarry test` passed without the tests of a broken program

**Found by.** A tester of the clients, from a lead of the tester of daily work.

**How it showed.** A program's `POST_BUILD` command appended its tests to `CTestTestfile.cmake`. When the program did not compile, the command said "1 test passed" and exited with 0.

**Cause.** The client took the list for complete unless CTest's files had an `include`.

**The first fix** failed the command only if the broken edge linked a program, or followed one. That was a guess too: a script needs no program to add a test.

**Fix.** With no choice of tests, the command fails by the step's name if any command that a CMake project has written cannot be built: a custom command, or one before or after a link. All other tests still run. A broken compile or link that no such command follows still stops only the tests that need it, and Meson's list is fixed when it configures.

To search the command and its scripts for CTest's file would have spared a broken manual, but reading scripts fails open.

**Tests.** `TestAllTestsDoNotPassWithoutThoseThatABrokenProgramWouldAdd`, its twin for a script, which has lost its mark, and `TestAllTestsPassBesideWhatIsBrokenAndCanAddNone`. One row of `TestATestGetsNoVerdictWithoutAFileThatItLooksFor` has a broken command. Its test must still pass, but the run of all tests now names that step and exits with 1.

**Cost.** Such a project's command fails while `ninja` does, even if only its manual is broken. So does one with a broken library that a custom command waits for.

**A limit.** With a choice of tests, a broken command gives only a note. Take two projects that differ in the line after the one at which a script fails. In one that line adds a matching test, and in the other it does not. No run tells them apart, and a chosen test must be able to pass beside a broken target. `TestAPatternDoesNotPassWithoutTheTestsThatABrokenScriptWouldAdd` is marked for that.
