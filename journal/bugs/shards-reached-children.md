# A shard reached a test's fixtures and children

**Found by.** A tester of daily work.

**How it showed.** With `--shards`, a case that started another GoogleTest program passed, though that program had a failing case. A fixture that was such a program did only a part of its setup.

**Cause.** The whole step had GoogleTest's variables for shards. The guess was that only the test's program would read them.

**Fix.** CTest or Meson starts a launcher in the program's place, so that has the test's variables, directory and fixtures. It has the program list its cases, and gives it every Nth with `--gtest_filter` (and the first shard [those that are not listed](shards-skipped-unlisted-cases.md)). It first lists again with that filter. If that does not give just those cases, as when names vary, the shard runs the whole program.

Setting the variables as a property of the one test would have spared the fixtures, and not the children. Listing outside the tool would have missed cases that depend on a fixture's files.

**Tests.** `TestAShardDoesNotReachATestsChildren`, `TestAShardHasItsWholeFixtureAndItsOwnArguments` and `TestAProgramThatHeedsNoFilterRunsWholeInEachShard`.

**Cost.** Each shard starts its program twice more, to list. A test is no longer split if Meson's default setup has a wrapper, or if two of CTest's share its name.
