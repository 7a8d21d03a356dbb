# Some cached values passed for the user's choices

Fixed. Release 0.9 has all of these, and so has ninja.

In each, no source is seen to have changed, and [no replay](../ninja-replay.md) gets the value without being given it. So it was recorded as an option, and the build exited with 0. Each leaves the same cache as a user who gave that value. So a user who did give it is now refused too, once, and the work lay in making that rare.

## A default that holds the time

Found by reading, after RocksDB's `BUILD_DATE` was recorded. A project caches `${version}-${now}`, and a new version then did not reach it.

To refuse every such value would refuse each first build of RocksDB. To take none for a choice would drop the user's `-DBUILD_DATE`. But it matters only once the rest of the default changes. So the value is kept, together with the default that a replay gets while `SOURCE_DATE_EPOCH` stops CMake's clock. Each later check repeats that replay, and fails as `stale` if the default differs by more than chance.

Two replays a second apart would not have done, since they agree on the date. A default from the program `date` counts as a time too. That clock does not stand, so such a project is refused on a later day until the user keeps the value.

A value with other punctuation than the default's is no time, and is simply the user's.

## A value that an earlier run left

Found by a tester. The user gives `-DBIG=ON` and then `-DBIG=OFF`, with no build between, and `BIG` has forced `V`. A default that followed the first command does the same.

| option | why |
| --- | --- |
| Refuse every new setting after two unseen runs | It is sure, and refuses `cmake -DA=1` followed by `cmake -DB=2`. |
| Replay with each option switched | It takes a configuration for each of dozens of options, and cannot try those that take a word. |
| Have CMake call Quarry through `CMAKE_PROJECT_INCLUDE` | It changes the user's cache, and comes too late for the first build. |
| **Count the runs, and after several ask whether the project can write that value** | Chosen. |

CMake keeps no count, but it replaces its cache by a rename. Each check therefore makes a hard link to the cache in `.quarry`, and the first replacement dates that link. If the present cache is no younger, it has changed only once, and the value is the user's.

After several changes, Quarry reads every script of the project's, reached or not, and the `Find` modules that ran. The value is the user's only if no command there can give it. A name or a value with a variable in it can be anything.

So two `cmake` commands in a row are refused, once, if the project computes that setting's default, declares its options through a macro, or searches for that path.

## A value that a removed file caused

Found by a tester. A missing file's directory stands for it, but the home, `/tmp` and the directories above the checkout change all the time. So does one in which a build has made a file.

Such a change now counts, but only against a value that the project can write, as above. The places in which CMake looks for any package, such as the install prefix, count only against a path below them that has gone, or if the project spells that name. With `~/bin` in `PATH` the home is such a place. I first overlooked that, and git's look for `.git` above a project, and so refused a single `-D` in any project that declares its options through a macro (`cmake/options_through_a_macro`). A missing script may have set anything. Its removal has CMake run again, though, so it counts only if more than one run is possible.

## A value from a script that cannot be found

The reading failed for a command that is built by `cmake_language(EVAL)`, or lies in a script outside the sources that only the unseen run included. This was first called a limit, since such a project has the same disk after `-DBIG=ON` and `-DBIG=OFF` as after `cmake` and `-DV=4`, and to be right seemed to mean refusing every pair of commands. An auditor showed that guess wrong: the `include` or `EVAL` is itself in a script that Quarry reads.

Such a command now counts as able to write any value. That is `cmake_language`, `load_cache`, `FetchContent_MakeAvailable`, a package whose configuration has been found, a link to a directory of scripts, and an `include`, a subdirectory or a module path that is not plainly below the sources. After a single run the manifest lists the scripts that ran, so only those are read.

**Cost.** In such projects, which are many, a new value after two `cmake` commands with no build between is refused once. A first version followed `..` and read the packages' scripts. It took 40 more lines, and the files of targets that CMake writes for packages have a computed `include` anyway.

**Tests.** In `cmake/`: `cached_value_with_a_time`, `cached_value_with_a_date`, `option_that_was_on_between_builds`, `values_left_by_an_earlier_command`, `marker_beside_the_checkout_is_removed` and `script_beside_the_checkout_is_removed`. The first was marked, and had asked for the new version with exit 0. That would drop a value which the user may have given, so it now asks for the refusal, and then for the new version. `value_left_by_a_script_elsewhere` has lost its mark, and `TestAScriptThatCannotBeFoundMayGiveAnyValue` has each kind of command.

## Real projects

Expat, libuv, zlib and RocksDB were each configured with two to four options, then given one more, and then two more by two commands. The home changed before each build, and `~/bin` was in `PATH`. Only the target `help` was built, so this tried the generator's check alone.

One of the twelve builds was refused: zlib's, after two commands of which one gave `CMAKE_C_FLAGS`. Its tests' script forces that setting to a saved value, which could be any. RocksDB's `BUILD_DATE` was kept with its default, and stopped nothing. It costs RocksDB one more configuration whenever its generator is tried.

## Two runs in one tick

`option_that_was_on_between_builds` failed now and then, and first got a sleep of 20 ms. That hid a wrong answer: a second run that began in the tick of the first change was taken for the first. Equal times now count as two runs, and the sleep is gone. From Linux 6.13 on the link gets a finer time than the run's beginning, so one run is still told. On an older kernel, a project that configures within one tick can be refused once for a single `-D`.
