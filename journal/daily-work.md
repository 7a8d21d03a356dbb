# Any target from one recipe

**The problem.** A recipe of `quarry init` offered the targets that it was given. For another, for `install`, or for a program with a shared library, an engineer edited a shell line inside JSON, or used `quarry ninja`, which shares no result with CI.

| option | why not |
| --- | --- |
| Translate the whole manifest, and offer every target. | Each offer lies over all custom edges, since those can write anywhere, and each compile waits for all that may make a header. A target such as `format` or `docs` would run in every build, and one refused edge would stop all. |
| Try the generated recipe first, and translate again if the name is missing. | Two builds for one command, which `--key` and `--detach` cannot express. |
| Rewrite the generator's shell line. | It breaks on a line that the user has edited. |
| Configure in one step, and translate in another. | The translation needs what only the configuring process knows: its looks, the order of its files, and `/tmp`. |
| **A variable with a goal, in a copy of the recipe.** | Chosen. The generator is the client's own program, so old recipes get it too. |

The price is one more configuration for each goal. Edges never see the variable, so they are hits across goals.

**`install`** is the tool's own edge with `DESTDIR`. A prefix in its place would lose the files with absolute destinations, and change paths that are compiled in.

**`quarry run`** copies the build directory without objects. To copy only the libraries that the loader names would miss plugins and data beside the program. The copies get [run paths of their own](bugs/run-passes-libraries-on.md), after `LD_LIBRARY_PATH` had reached other programs. For gdb, `-fdebug-prefix-map` would make each checkout's objects differ, so it gets substitutions.

**The date.** I first took RocksDB's reruns for an effect of `string(TIMESTAMP)` alone. But CMake had never read the edited file. Quarry had: on finding the present second in an output, it searched all inputs for that text, and so came to depend on each. `why` was true to the record, and useless. The search now covers only files that the step has opened, which removes the cause, also for old recipes and for `date`. The fixed date then keeps a real change of the configuration from running every link and test. It is the generator's alone, since `SOURCE_DATE_EPOCH` also changes how Python checks its bytecode, and what tests of clocks see.

**Progress** is asked for once a minute. To subscribe from the start would cost the schedulers for each short build of CI.

## A day with only the manual

A model that had read no code used `init`, `build`, `run`, `run --gdb`, `test`, `compdb`, `install` and `timeline`, with edits and a switch of branch. It took RocksDB at 563d4b14 and, for Meson, pkgconf. It did a part of that with inih, libfuse and LevelDB. The cluster had one builder with five slots, on four cores of a busy machine. No recipe was edited.

RocksDB, at `-O0` with no debug information, took 17 minutes to its first program, while other builds shared the cores. A `quarry test -R` then took ten more. Its programs list their own tests, so that built all, with the static twin of the library. `quarry test build.json^db_basic_test -R …` needs only that program, and took 1 s once it was built.

**Where it had to guess.** The manual now answers each of these.

| question | answer |
| --- | --- |
| How do I change an option, and does a new branch need a new recipe? | Remove the recipe and run `init` again. A branch needs nothing. |
| Why do `quarry run app`, and `quarry test` in a subdirectory, fail? | Commands do not search for the recipe. The first error suggested `app^app`, and now gives the right words. |
| Why did my first edit take 7 s, and the next 2? | RocksDB asks git whether it is dirty, so it was configured again. |
| Why did one compile spend nine minutes in `QUEUE`? | It waited behind the other steps of its own build. |
| Why does libfuse not install? | Its script calls `chown root`, which fails for any user. It installs with `-Duseroot=false`. |
| Why do libfuse's tests fail? | They write in `/var/tmp`. They would then need `/dev/fuse`, which no step has. |
| Why does `^tests` not build my target `tests`? | That name is the recipe's. `^./tests` is the project's. |

**Wrong answers.** Over 200 commands on small projects were checked, most by comparing them with ninja, CTest, Meson and go. I expected most from tests that miss a file which another edge makes, and tried about twenty ways: globs, `dlopen`, `LD_PRELOAD`, a linker's map, a launcher. None gave a false pass. The wrong answers were where a second piece of code imitated a first.

| what went wrong | cause |
| --- | --- |
| `test ^tool` ran the tests of another program than `run ^tool` started. | Each command had its own rule for names. They now share one. |
| Go's `run ^cmd/a-server` started `cmd/a/server`. | The path was turned into a name before it was looked up. |
| A helper program got the system's library in place of the project's. | [One variable stood in for many run paths](bugs/run-passes-libraries-on.md). |
| `--shards` passed a test that sets its own shard. | Each step ran the same part. |
| A test that an edge adds to CTest's list was not run. | The list was made before the custom edges. |

**Other faults.** An installation copied itself without end, since `DESTDIR` lay in the build directory. `DIR/install` got no `DESTDIR`. `^clean` failed only if `init` had been given it, and so did any custom target: the recipe offered a file that the command never makes.

**A cleanup that fails.** CTest passes the test, fails the cleanup, and exits with an error. The test's step runs both.

| option | why not |
| --- | --- |
| Let the step pass. | Under `-R` the cleanup has no step of its own, so the command would pass. And a cleanup may fail only after that one test. |
| Leave the cleanup out of the step. | The same failures would be missed. |
| **Fail the step, and read from CTest's report whose failure it is.** | Chosen. Nothing is cached, and the exit code stays as it was. |

**One line of RocksDB.** These are from the busy machine, so they only show where the time goes. Each edit added a variable to `util/murmurhash.cc`, and `ldb` was built with git, in a checkout that was already dirty.

| library | Quarry | without it | of Quarry's, storing |
| --- | --- | --- | --- |
| shared, which is RocksDB's default | 2.18, 1.97, 2.09, 2.27, 2.15 s | ninja, in turn: 1.41, 1.48, 1.48, 1.52, 1.50 s | 0.36 s |
| static, an archive of about 270 MB | 7.3, 6.6, 6.5 s | `ar` and `ranlib` alone, on the shared library's objects: 4.4, 4.0 s | 1.2 to 1.3 s |

So the shared library is 0.5 to 0.8 s beyond ninja, within the target of 1 s, and the static one cannot be. I had suspected the translation, but evaluating, queueing, staging and recording add up to 0.1 s, and the client's sealing to as much. The rest is storing the archive, which the link waits for although it runs on the same builder. [Packing](compression.md) so many bytes takes about a second of a processor, and here the cache node shared the builder's four cores. To start the link sooner would let a step use a result that is not yet recorded. Nothing was changed.
