# `quarry test` passed without the tests of a broken program

**Found by.** A tester of the clients, from a lead of the tester of daily work.

**How it showed.** A program's `POST_BUILD` command appended its tests to `CTestTestfile.cmake`. When the program did not compile, the command said "1 test passed" and exited with 0.

**Cause.** The client took the list for complete unless CTest's files had an `include`.

**Fix.** With no choice of tests, the command fails if a custom edge is broken that links one of CMake's programs, or follows one. All other tests still run. Meson's list is fixed when it configures.

**What is left.** No one can tell what a command would have done. To fail for every broken custom edge would break the promise that the exit code follows the tests, as when only a manual cannot be built. So a broken command that needs no program, such as a script that adds tests, still gives only the note that a step has failed. So does any of them with `-R`. `TestAllTestsDoNotPassWithoutThoseThatABrokenScriptWouldAdd` is marked for that.

**Test.** `TestAllTestsDoNotPassWithoutThoseThatABrokenProgramWouldAdd`.

**Cost.** Such a project's command now fails while `ninja` does, even if that edge adds no test.
