# What a translated suite runs, and what it finds

Five faults let a translated project pass where its own tools fail, or made its files depend on the builder. A sixth refused most images.

## The project's own target `test`

Quarry took only the calls of `ctest` out of that target, so a script after them could fail unseen. Real ninja now runs the whole target as the only test, unless the target is CMake's own.

At first the single tests stayed beside it, for their reports and their hits. But such a target often builds its test programs itself, or prepares their files. Alone they then failed, where `ninja test` passes. So those projects get one verdict and one report.

## A test that starts ninja

Steps discard depfiles, so a test's ninja repeated every compile and the edges behind them. An edge that cannot run twice then failed, and a test under `WILL_FAIL` passed.

| option | why not |
| --- | --- |
| Log the compiles with no headers | It hides a test's own edit of a header. |
| Log every file of the tree as a header | The log grows with the square of the project, and any edit repeats everything. |
| Keep all depfiles in the steps' layers | Every build would store them and every script would have to remove them, for the sake of a few tests. |
| Run each compile again for its depfile | Many projects have one test that builds a small sample. It would double their compiles. |

So if a test starts a build tool, each plain compile gets a step that only preprocesses. Other edges note their depfile's names as they run, since they may not be able to run twice. These options were weighed, and not measured.

## `~/.cache`

Edges got what earlier ones had left there, and tests did not. The step that lists the tests now borrows from all edges, and hands the files on. So every script has an encore in a build of the tests. If no edge waits for it, it runs the command again only if that wrote to the cache.

## No test

A suite with no test passed, as under `ctest`, with a note. RocksDB builds its tests only in a debug build, so a job could pass with none. The output now fails. The price is that a build of all outputs fails in a project with no test, until `tests` is removed from its recipe. To spare that build would have left the same hole open.

The test that asked for the note was replaced by `TestATranslatedSuiteWithNoTestFails`. A second reader found it as strict: the same project must still build and say that it has no tests, the exit code is the new rule's, and three more projects are tried. The cases that expected the file `NO TESTS` now demand that same message, which no other failure has.

## `-march=native`

The processor is no part of a step's identity, so objects for different processors were linked together and shared.

| option | why not |
| --- | --- |
| Expand the flag in the generator | The result would depend on the generator's builder, and tests could meet an illegal instruction on another. |
| Put a fixed processor in its place | The user would get other code than they asked for, with no word. |
| Put the processor into the identity | A link would still mix objects of several builders. |

It is refused by name, in commands and response files. A flag that a script adds was [at first not seen](bugs/native-behind-a-script.md), since the compiler asks the processor by an instruction and opens no file.

## An image with no user `build`

The translation took that line of `/etc/passwd` as a sign that it ran in a step, and most images lack it. The host name, the user's id and `/build` are enough.
