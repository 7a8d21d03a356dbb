# Commands are tested under two orders of their sources

**The problem.** All sources have one time in a step. The translation read commands, scripts and makefiles with regular expressions, to guess who would notice, and then guessed which files were products.
It missed an edit to a nested `configure.ac` or `Makefile.am`, any compiled comparison, a second `file(COPY)` below a makefile, and `cp -u` in a script past its limits of 32 directories, 64 scripts or 1 MiB. Each gave a wrong file with exit 0.

## The rule

1. An edge that is not understood, or a test, runs on level sources as before.
2. The program in the step asks the builder's tracer which paths were looked at. If the status of no two sources was asked for, that run stands.
3. Otherwise the run is undone. Those sources get times by a hash of their paths, and the command runs under that order and under the opposite one.
4. A source that a run has rewritten with the same bytes is up to date, and becomes the newest. An object, library, program or declared output becomes the oldest. Both orders are then run again. Any other source that changes is a refusal.
5. If the two runs leave different files, each is repeated with the same order at other times. A file that changes then follows chance or holds a time. One that does not follows the order, and is a refusal.
6. If only such files differed, a last run on level sources gives the result, so an archive holds no time that was made up.

The generator's files keep their order in a part of their own, as offsets. Each edge gets that order, and depends on it only if it has looked at two of those files.

## Options

| option | why not |
| --- | --- |
| Count a limit of the reading as a sign, and teach it Automake. | A compiled comparison stays wrong, and the guessing stays. |
| The builder shows every input at a hashed time, and two steps run side by side. | It costs two runs in place of three, and no latency. But builders of 0.9 would give level times unseen, and so would each of the three ways to stage files until it was taught. It was not built. |
| Set the times of all sources in the step. | That copies the whole project for each script. It is what happens now on a builder that cannot answer, such as one of 0.9. |
| Observe the command inside the step. | A process can have one seccomp listener, and the tracer has it. `ptrace` would stop sanitizers, and inotify does not report `stat`. |
| Keep the level run as the result, and check it in later steps. | On level sources CMake skips the second copy and make keeps an old object, so both would be refused. |
| Order the generator's files by inode within one tick of the clock, so that the order repeats. | `touch aclocal.m4 configure Makefile.in` relies on the tie. |
| **Ask the tracer, and run again in the step** | The runs follow each other. |

To undo a run, a step has its inputs a second time, below `/.quarry/originals`. The earlier undo kept copies in memory, and refused an edge that changed any other file.

## Where two orders were not enough

- **Automake.** With `lib/Makefile.am` newer than `lib/Makefile.in`, make ran the rule and nothing happened. That rule reads `$?`, and leaves the work to the top directory if `aclocal.m4` is newer too. The edit was ignored in both orders. So one more run makes only the first source of each known rule newer, unless the target has a mark.
- **Both orders can be wrong alike.** A target with several prerequisites is made again in both. So a replaced source is a refusal even if the runs agree.
- **Releases.** Without its maintainer's version of Automake, a release fails in some order. The marks of `QUARRY_UP_TO_DATE` settle that, so makefiles are still read for their rules, now with `$(srcdir)` in templates. Marks now count where the tool is present too, so they cover the target's own bytes. Those of 0.9 do not, and count only after a failure, as they did.
- **By-products.** A rule that fires to no effect leaves `autom4te.cache` and other lines in a log. Hence step 4, and logs do not count.
- **The generator.** CMake and Meson always ask for the status of sources, and three configurations are too dear. It is tested only if it ran `make` or `rsync`, or asked about a source that it did not read while a copy was made.

## What is still read

`skim` still looks for a nested build, which cannot repeat, for `~/.cache`, and for calls of Meson. The recipe must say those before any command runs.
It also looks for comparisons in a test, since a test on a builder that cannot answer has nothing else to go by. Reaching a limit now counts as such a sign.

## Tests that asked for a guess

| test | it asked | now |
| --- | --- | --- |
| `TestTranslatedCopyLeavesTheTimesOfAReleaseThatMakeBuilds` | that a `configure` under a computed rule is up to date, which is the ignored edit itself | `TestTranslatedMakeTakesNoComputedTargetForUpToDate` demands the refusal, and the build after a `touch`. |
| `TestTranslatedCopyLeavesTheTimesThatOthersCompare` | the same of a target in a copy | It touches the target before `quarry init`. |
| `TestTranslatedMakeRunsAgainAfterANewGitignore`, and three cases of `TestTranslatedMakeRemakesMoreKindsOfProduct` | that an old program is made again only if a `.gitignore` names it | One case demands that with no `.gitignore`. |
| `TestTranslatedCopiesLayOneSourceOverAnother` | that a later edge finds three files level, by a command that is now refused for comparing them | It asks for the one copy's time. |

Two tests of stale products now edit a file after `quarry init`, since the order in which they wrote their files could make those up to date on the disk.
