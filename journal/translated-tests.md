# One command for the recipe, and a step for each test

**The problem.** A new user had to write the generator by hand, and link the `quarry` program into the checkout. And the translation had no way to run tests: `meson test` did not even work on its build directory.

## Where the program comes from

| option | why not |
| --- | --- |
| Builders show their own to each step. | It would be part of the system image, so each upgrade would lose all results, and a cluster would have two images during one. |
| `quarry init` stores it with `put`, and writes that reference. | The recipe would work on one cluster, until the retention time has passed. |
| **The reference `quarry:program` is the client's own program.** | Chosen. It is sealed like a local file. Clients of two versions run the generator once each. |

## Tests

The project's own tool runs and judges each test, and writes the JUnit file. Imitating `WILL_FAIL`, regular expressions, TAP and the rest would be a list of guesses.

CTest knows some tests only after the build, as with `gtest_discover_tests`. So a second workspace generator follows all edges and lists them.
Its recipe names the built tree as one directory. It also writes the few modes, links and dates that are more than bytes. A test reads that file and not the plan, so a new source in another library does not run it again.

`meson test` needs pickles that differ in each run. So each test gets a Meson project of its own with no language, made from what Meson lists. That costs a `meson setup` for each test.
I first took the variables from that listing, which drops what `env.prepend('PATH', ...)` adds to. They now come from the pickle, with `should_fail`, which the listing lacks.

All that a workspace step writes is its output, and logs hold the clock. So tests are `"reproducible": false`, and `--check` passes over them.

**Faults found by use.** In the first two, `tests` passed where the project's own tool failed.

| fault | fix |
| --- | --- |
| Meson's listing lacks the default `add_test_setup`, and a cross build's wrapper. Tests ran without their variables, wrapper, timeout factor and excluded suites. | They come from the pickles too. |
| Tests did not wait for the check for unordered writers. Of two such edits that kept a file's size, they found only one. | The step that lists them has that check's empty output as a layer. |
| `quarry init` did not pass its targets on. So it could offer no file outside `all`, and of a program or library with a `VERSION` only a link that led nowhere. | It passes them. |

I also compared targets and verdicts with those of a fresh ninja build, in 88 states of three small projects, with two users, a quarantine and a change of leader. None differed.

**Limits.** CTest reads the list of all tests, so a new test runs the others again. A fixture runs once for each test that needs it. Tests wait for all edges, since neither tool says which files a test uses.
