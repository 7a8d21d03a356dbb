# Commands are tested under two orders of their sources

**The problem.** All sources have one time in a step. The translation read commands, scripts and makefiles with regular expressions, to guess who would notice, and then guessed which files were products.
It missed an edit to a nested `configure.ac` or `Makefile.am`, any compiled comparison, a second `file(COPY)` below a makefile, and `cp -u` in a script past its limits of 32 directories, 64 scripts or 1 MiB. Each gave a wrong file with exit 0.

## The rule

1. An edge that is not understood, or a test, runs on level sources as before.
2. The program in the step asks the builder's tracer which paths were looked at. If the status of no two sources was asked for, that run stands.
3. Otherwise the run is undone. Those sources get times by a hash of their paths, and the command runs under that order and under the opposite one.
4. An object, library, program or declared output that a run has rewritten becomes the oldest, and so does what is made whenever it is. Both orders are then run again. Any other source that changes is a refusal, unless it is marked as outdated.
5. If the two runs leave different files, each is repeated up to four times with the same order at other times. A file that changes then follows chance or holds a time. One that does not follows the order, and is a refusal.
6. If only such files differed, and the level run has read all that the others did, a last run on level sources gives the result. So an archive holds no time that was made up.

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
- **By-products.** A rule that fires to no effect leaves `autom4te.cache` and other lines in a log. Those do not count, and the last run on level sources leaves none.
- **The generator.** CMake and Meson always ask for the status of sources, and three configurations are too dear. It is tested only if it ran `make` or `rsync`, opened a script with a sign of a comparison, or asked about a source that it did not read and that has the name of a copy.
  At first any unread source counted beside a copy. But `install(FILES)` asks about each, 9 in zlib and 3 in Expat, so most projects with one `file(COPY)` would have paid.

## Wrong turns

Real projects and a tester found each of these after the first version had passed its tests.

| first version | what happened | now |
| --- | --- | --- |
| A source that came out with the same bytes was up to date, and became the newest. | A stamp always does, and so does Libtool's `.lo`. Expat, built on the disk and then edited, lacked the edit with exit 0. | No source is ever taken for up to date without a mark. |
| The sources of a marked target were made older than it. | They were then never newer than another, outdated target. | A target shares one time with its sources. |
| The generator ran again on the sources that it had edited. | A patch was applied five times, with exit 0. | A second run must leave them alike. Otherwise it is [refused](bugs/translation-needless-refusals.md). |
| Marks only said "up to date". | A fresh clone of a release was refused, since `autoreconf` and make's Automake list other files in `DIST_COMMON`. | `quarry init` marks outdated targets too. |
| Any failure of a later run was blamed on the order. | A server could not bind its port again. | Closed connections are reset before each run. To wait until they expired made a test of 1 s take 122 s. `tcp_max_tw_buckets=0` in the sandbox would hide a server's real failure to restart. |
| One more run of each order told chance. | The toss of a coin was blamed on the order once in 8 times. | Four more do, for once in 512. |
| Made-up times lay before 2000. | A century differed from the level run's in both orders. | They lie in the year 2000. |
| A copy that an earlier edge had made could not be replaced. | Two edges that laid one directory over another were refused. | In the build directory, a copy may replace a copy. |

The marks that `quarry init` wrote have since given way to [a record of the real order](translation-recorded-order.md), which builds after an edit to `configure.ac`.

## Real projects

One builder with five slots on five cores, one run each, on a busy machine. Nested builds used `make -j4` or ninja. "Same" means that the installed names, headers, symbols, version and edited strings were those of CMake and ninja in a fresh directory.

| project | history | result | build | of that, further runs |
| --- | --- | --- | --- | --- |
| LibYAML, Autotools, in a directory of its own | a release, and an edit to C | same | 24 s; ninja took 7 s | 14 s |
| | `configure.ac` edited, and then `quarry init` | same | 32 s | 22 s |
| | `configure.ac` or `Makefile.am` edited after `quarry init` | two refusals, as intended | | |
| | `autoreconf -fi` after `quarry init` | **a needless refusal** | | |
| | `automake` after `quarry init` | same | 34 s | 28 s |
| | a clone, with no marks | same | 92 s | 74 s |
| | from an archive, by `URL` | same | 8 s | none |
| Expat, Autotools, among its sources | a release | built; 0.9 refused it | 39 s | 24 s |
| | built on the disk, and then edited | same | 56 s | 41 s |
| zlib, CMake as an `ExternalProject` | an edit to C | same | 11 s; ninja took 2 s | 5 s |
| zlib, `configure` and make among its sources | built on the disk, and then edited | same | 14 s | 10 s |
| libgit2, CMake | all targets | built | 110 s | 9 s, in two scripts |
| zlib, CMake | its tests, which are mostly nested builds | passed | 56 s | over 100 s of slots |
| FriBidi under Meson, Expat under CMake | all targets and tests | passed | | none |
| curl, and one object of RocksDB | | built | | none |

The rows with a refusal, the clone, `automake`, the archive and the last four were run before some of the corrections above.
The needless refusal comes from `DIST_COMMON`: the marks no longer hold, and make's Automake writes another line there than `autoreconf` did. The failure gives the marks, and a new recipe has them. Marks that the client works out at each build would end it.

On a cluster of 0.9 every script and the generator count as having looked at all sources. FriBidi's tests then took 26 s in place of 16 s, and libgit2, with 15,654 files, configured for 17 s longer.

## What is still read, and why

The rule replaced 1,459 lines with as many, and its corrections added about 250. So the aim of a shorter translation was missed.

- `skim/make.go` reads the rules of makefiles. Without marks, a release from another version of Automake fails, and without the first source of each rule an edit to a nested `Makefile.am` is ignored.
- `skim/skim.go` looks for a nested build, which cannot repeat, for `~/.cache`, and for calls of Meson. The recipe must say those before any command runs.
- It looks for comparisons in the scripts that the generator has opened, which decides whether that is tested. It does so in a test too, which has nothing else to go by on a builder that cannot answer. Reaching a limit counts as such a sign.

## Tests that asked for a guess

| test | it asked | now |
| --- | --- | --- |
| `TestTranslatedCopyLeavesTheTimesOfAReleaseThatMakeBuilds` | that a `configure` under a computed rule is up to date, which is the ignored edit itself | `TestTranslatedMakeTakesNoComputedTargetForUpToDate` demands the refusal, and the build after a `touch`. |
| `TestTranslatedCopyLeavesTheTimesThatOthersCompare` | the same of a target in a copy | `TestTranslatedGeneratorComparesTheTimesOfSources` touches the target before `quarry init`. |
| `TestTranslatedMakeRunsAgainAfterANewGitignore`, and three cases of `TestTranslatedMakeRemakesMoreKindsOfProduct` | that an old program is made again only if a `.gitignore` names it | One case demands that with no `.gitignore`. |
| `TestTranslatedCopiesLayOneSourceOverAnother` | that a later edge finds three files level, by a command that is now refused for comparing them | Three edges each ask for one file's time. A second reader found it eased: it compared whole seconds, where 0.9 compared nanoseconds. That is restored, and it is now as strict. |

`TestTranslatedCommandsThatAskForNoTwoSourcesRunOnLevelOnes` guards the cost. Refusals that named make now name the command.
Two tests of stale products now edit a file after `quarry init`, since the order in which they wrote their files could make those up to date on the disk.
