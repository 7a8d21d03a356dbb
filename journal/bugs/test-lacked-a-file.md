# A test passed without a file that it had looked for

**Found by.** A tester of daily work.

**How it showed.** A test skipped itself if it did not find a library's link, a `.dwo` file or another test's program. CTest or Meson ran it, and it failed. `quarry test` exited with 0. A test that started its program by a link failed needlessly, and one that started an unnamed program failed once in every command before it passed.

**Cause.** Each test got only the edges that it named, and the client guessed from its looks whether it had missed more. Four guesses were wrong:

- That a link can be resolved. A dangling one was reported as itself, and it existed.
- That a compile writes only what it declares.
- That a path which the test has written did not matter before.
- That CTest's looks can be dropped. The tracer records each look once, so the test's own look at that path was lost with them.

**Fix.** A test gets all of `all` that can be built. If the user has chosen it, it tries a narrow tree first, and any new path or listing in the project or the build sends it to the whole one. So does a link that it makes. Links are followed one step at a time. The step tells the tracer to forget at the end of CTest's listing. On a builder of 0.10, which cannot, CTest's looks count as the test's, so a chosen test waits for all of `all`. [The design](../daily-tests.md#the-whole-tree-unless-the-user-chooses) has the costs.

**What is still assumed.** No compile, link or archive writes, without declaring it, one of the paths that CTest, Meson, the loader and Python probe in every test. And with `^PROGRAM` and `PRE_TEST`, the program lists its cases on the narrow tree.

**Tests.** `TestATestFindsAllThatTheWholeTreeHas`, `TestATestsLookCountsThoughCTestHasMadeItToo` and `TestATestThatWasNotChosenRunsOnce`.

**A list that lacked a file.** A chosen program had a case for each plugin that it found, and passed without the one that fails. GoogleTest registers its cases at every start, so each case makes the same looks as the listing. Now, when a test of a chosen program has missed a file, the tests are listed again with it, and a new one gets its whole tree. With `--detach` they are listed on the whole tree at once. That costs such a command one more build for each round with a miss. `TestAChosenProgramThatMissesAFileListsItsCasesAgain` shows it.

**Marked.** `TestAChosenProgramListsItsCasesOnTheWholeTree` has a program that looks only while it lists. To list on the whole tree would build all of RocksDB's programs for one. To judge the listing's own looks needs the tracer to tell the program's from CTest's, which asks for every other program too.
