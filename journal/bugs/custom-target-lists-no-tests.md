# `quarry test` passed without the tests that a custom target outside `all` lists

**Found by** a tester of the fixes of `quarry test`. Release 0.10 did not have it.

**How it showed.** A custom target that `init` was given ran a script, which wrote a list of tests that CTest includes as `OPTIONAL`. The target declared no `BYPRODUCTS`. `quarry test` exited with 0, and the failing test of that list never ran.

**Cause.** `quarry test` ran no command outside `all` but links and rules that declare a `.cmake` file, since [such a command could renew a stale source](test-ran-an-unasked-command.md) and so pass a failing test. The guess was that no other command lists tests.

**Fix.** If the recipe has commands outside `all`, the tests are listed a second time, after those. A test that is only in the second list runs on that tree. Every other keeps the tree of `ninja && ctest`, so the earlier fix stands.

| option | why not |
| --- | --- |
| Refuse if the listing has looked for an absent file. | It misses a script that appends to a file, or replaces one. And `gtest_discover_tests` looks for the list of each program that is not built. |
| Run those commands only if CTest's files include scripts, or only without `-R`. | Each is the same guess for fewer projects. |
| Give all tests the second tree, as 0.10 did. | That passes the test of a stale source. |

**Test.** `TestACommandOutsideAllAddsItsTests`. The row "a target that init was told" of `TestATestGetsNothingOutsideAllButItsOwnPrograms` guards the other side.

**Cost.** Nothing for Meson, or for a recipe that names only `all` and CMake's own targets. Any other with a command outside `all` takes one more build, and runs those commands before its tests, as in 0.10. That holds for `-R` too, and a `check` that calls CTest runs the whole suite first. A broken one [fails a run of all tests](tests-of-a-broken-program.md). One that no recipe can hold, such as a command for the terminal, is refused as by `quarry build`. A test that is in both lists has the properties of the first.
