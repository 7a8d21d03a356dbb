# A program outside `all` listed no tests

**Found by.** A tester of the fix for [a command that nobody had asked for](test-ran-an-unasked-command.md).

**How it showed.** A program had `EXCLUDE_FROM_ALL`, was given to `init`, and wrote down its failing test after its link. `quarry test` passed without that test. With `gtest_discover_tests`, it failed with `u_NOT_BUILT`, and `build.json^u` matched no test.

**Cause.** That fix left the recipe's targets out of the graph. The guess was that CTest's files name every test's program, but they cannot before it has been asked.

**Fix.** The programs that the recipe's targets need are extra edges, if CTest's files include scripts or the link has a command of the project's. The listing gets them, and of the tests only those that name them. If a chosen program may list tests and is not in the graph, the client asks for a graph with it. To name it in every goal would have configured the project again for each program.

**Test.** `TestAProgramOutsideAllListsItsTests`.

**Cost.** Such programs are built before the tests are listed, and a broken one fails the command. A chosen program that the recipe does not build takes one more round and configuration. Other commands of the recipe's targets still do not run, so a test that needs a file of `check` fails, as it does after `ninja && ctest`.

**Two holes in the fix.** A second tester found that the suite still passed without such a test if the program had a `VERSION`, or if a rule of its own wrote the list. CMake puts the commands that follow a versioned link on the edge of its other name, which the fix did not take for a link. That edge and a rule that writes a `.cmake` file now count too, and a test gets the edge that listed it. The same test has a case for each.
