# Tests that wait only for what they need

**The problem.** The output `tests` lists the tests after all edges, so one broken library stops all. It cannot choose a test, and it may run the suite again in order: 95 s for RocksDB, beside 15 for `ctest -j6`.

A recipe has no optional input, and nothing in it can go on past a failure. Which edges can be built is thus known only after a build.

| option | why not |
| --- | --- |
| Give the pattern to the generator. | Each new pattern would configure again. |
| Let edges succeed with a note of their failure. | Failures would enter the trace, and tests would share no compile with builds. |
| Build all, and leave out what has failed. | It is right, but one chosen test waits for every link of the project. |
| Make each test a generator that asks for more. | It adds a step to each test, and still cannot pass over a broken edge. |
| **The client goes in rounds.** | Chosen. The generated recipe offers each edge's layer, and the client lays trees together. |

**A verdict without a file.** A test that globs for its cases passes on a tree that lacks them. So each test reports its looks, and the client compares those with the outputs of the edges that it lacked. For compiles and links that is exact. A custom edge may write what it does not declare, so any absent path counts while one is lacking. It may also change a file that exists, which no look shows. Each test therefore gets the custom edges that can be built. That costs little, since its compiles wait for most of them anyway.

The client judges, and not the step, so that a test's identity does not depend on what else is built.

**What went wrong at first.**

- CTest reads the lists of all programs before it starts one test, so each test seemed to need a broken neighbour. Looks now count from CTest's reading of its cost data.
- The stand-in for git probes its own directory, which passed for a missed file. Only the sources and the build directory count.
- A compile waits for all generated headers, also those that need a broken library. If that alone holds up a test, the project is translated once more without those waits.
- The same rule took each link that lists its tests for a maker of headers. So test programs were built one after another.
- Chosen tests at first did without the custom edges. A tester showed a test that passed on a file which one of those replaces.
- With a pattern, a broken program that lists its own tests gave only a note, though its tests might match. It now fails the command.
- Each of RocksDB's tests ran three times, and then failed. CTest asks for the status of each program that lists tests, which passed for a [comparison of times](translation-two-orders.md). Undoing a run then tried to date `/tmp`, which a step does not own. Both were true of the output `tests` too.
- A pattern was matched against `twin (2)`, the step's name for Meson's second test of that name, and so missed it.

**Shards** at first used GoogleTest's variables, which [reached too far](bugs/shards-reached-children.md). Whether a program is GoogleTest's is known only once it is built, so the step looks for a variable's name in it. Otherwise the first shard does all.

## The whole tree, unless the user chooses

The rules above took a path for absent if no edge declared it. That was [wrong in four ways](bugs/test-lacked-a-file.md). A test's *whole tree* is now all of `all` that can be built, and its own programs. Each verdict is the one on that tree.

| option | result |
| --- | --- |
| Teach the client each side file and each link. | That is the same guess with a longer list. |
| Give every test its whole tree. | It is right, but `-R` on RocksDB would link every test program. |
| Repeat only skipped tests over the whole tree. | A test can also pass, and not skip, without a file. |
| **The whole tree, but a chosen test tries a narrow one first.** | Chosen. That verdict counts only if all that it looked for is declared, or is one of the tools' own probes. |

This is a model project with a shared library and 40 test programs. Five tests are scripts that do not name their program, and five write a scratch file in the build directory. The commands ran in this order, on one builder with four slots. The machine was busy, so go by the counts.

| command | steps that ran, before | after | tests among them, before | after | seconds, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `-R` for one test, cold | 8 | 8 | 1 | 1 | 0.9 | 1.0 |
| `-R` for one with a scratch file | 4 | 81 | 1 | 1 | 0.3 | 1.4 |
| all tests | 158 | 39 | 43 | 38 | 3.0 | 1.1 |
| all again | 5 | 0 | 5 | 0 | 0.2 | 0.1 |
| all, after an edit of one program | 9 | 4 | 6 | 1 | 0.5 | 0.3 |
| all, after an edit of a README | 5 | 0 | 5 | 0 | 0.3 | 0.1 |
| `-R` for one, after an edit of the library | 4 | 4 | 1 | 1 | 0.2 | 0.3 |
| then `-R` for one with a scratch file | 2 | 41 | 1 | 1 | 0.2 | 0.7 |
| then all | 81 | 38 | 43 | 38 | 1.8 | 0.9 |

No hit was lost, since tests are observed. A run of all tests has fewer steps, because they share one prepared tree and none fails on its way. But no test starts before the last link has ended. A chosen test that writes in the build directory now waits for all of `all`, as after `ninja`. No real project was measured again.

## On RocksDB

This is RocksDB at 563d4b14, static, at `-O0`, with its small set of 325 tests. One builder with four slots ran on four cores of a busy machine. CTest ran the same programs on those cores, with its files in memory, as a step has them.

| | runs |
| --- | --- |
| `quarry test --runs 1` | 29.0, 27.7, 30.3 s |
| `ctest -j4`, in turn with those | 25.8, 26.4, 22.8 s |
| `quarry test` after a line in `HISTORY.md`, with `--no-git` | 0.20, 0.19, 0.19 s |
| after such a commit with git, which RocksDB stamps into its library, so all tests run | 44 s |

A test's step takes about 90 ms beyond the time that CTest gives.

**What is left.** CTest reads the list of every program, and with `PRE_TEST` asks for each program's size. So an edit to one test program can run the tests of all others again. To give each test a file of its own would mend that, but would mean writing CTest's properties back from its listing. And the steps of a recipe with git have another `PATH`, so they share no compile with those of `--no-git`.

Release 7.8.3 of RocksDB, which lists its 301 tests after each link, was run once on the same cores. Cold, ninja took 298 s and Quarry 276, under changing load. All tests took 24.8 s beside CTest's 23.4. One line of the library took 7.4 s to a linked program, beside ninja's 4.9. At 563d4b14, 1.2 s of such an edit went to storing the archive and the program.
