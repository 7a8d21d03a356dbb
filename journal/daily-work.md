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

**`quarry run`** copies the build directory without objects. To copy only the libraries that the loader names would miss plugins and data beside the program. `LD_LIBRARY_PATH` comes from the files' own run paths. To patch those would change the bytes that were tested, and a mount at `/build` needs a user namespace, which hides the user's groups and `sudo` from the program. For gdb, `-fdebug-prefix-map` would make each checkout's objects differ, so it gets substitutions.

**The date.** I first took RocksDB's reruns for an effect of `string(TIMESTAMP)` alone. But CMake had never read the edited file. Quarry had: on finding the present second in an output, it searched all inputs for that text, and so came to depend on each. `why` was true to the record, and useless. The search now covers only files that the step has opened, which removes the cause, also for old recipes and for `date`. The fixed date then keeps a real change of the configuration from running every link and test. It is the generator's alone, since `SOURCE_DATE_EPOCH` also changes how Python checks its bytecode, and what tests of clocks see.

**Progress** is asked for once a minute. To subscribe from the start would cost the schedulers for each short build of CI.
