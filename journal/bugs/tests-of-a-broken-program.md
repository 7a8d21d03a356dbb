# `quarry test` passed without the tests of a broken program

**Found by.** A tester of the clients, from a lead of the tester of daily work.

**How it showed.** A program's `POST_BUILD` command appended its tests to `CTestTestfile.cmake`. When the program did not compile, the command said "1 test passed" and exited with 0.

**Cause.** The client took the list for complete unless CTest's files had an `include`.

**Fix.** With no choice of tests, the command fails by the step's name if a broken custom command follows one of the project's programs. All other tests still run.

**A stricter fix was taken back.** At 56095fcc any broken command of a CMake project failed such a run. But then a broken manual gave exit 1 though every test had passed, where that code is promised only for a test that fails or cannot be built. It also needed a change in an older test's verdict. To search the command and its scripts for CTest's file would spare the manual, but reading scripts fails open.

**Tests.** `TestAllTestsDoNotPassWithoutThoseThatABrokenProgramWouldAdd` and `TestAllTestsPassBesideWhatIsBrokenAndCanAddNone`.

**Cost.** A broken command that follows a program fails the run, even if it would have added no test.

**A limit.** Any other broken command gives only a note, and so does every one with a choice of tests. Take two projects that differ in the line after the one at which a script fails. In one that line adds a test, and in the other it does not. No run tells them apart, and tests must be able to pass beside a broken target. Two tests whose names end in `ThatABrokenScriptWouldAdd` are marked for that.
