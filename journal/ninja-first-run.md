# Checking what a generator has cached

**Problem.** CMake and Meson keep defaults and answers beside the user's options. Quarry took all of it for the configuration, so an updated header or `.pc` file left an old program.

| option | why |
| --- | --- |
| Name each kind of entry, and go by the times of files | Tried. It missed every kind that was not named, and all that only probes read. |
| Compare each build with a fresh directory's | The variables and options of the user's first run are unknown, so a difference proves nothing. |
| **Try a first run, always with the same variables, and note where it agrees** | Chosen. An entry that agreed once and no longer does is old, whatever made it. |

Under CMake, runs without options show which the user gave: those that come out otherwise, round by round. The first run gets only those. If a round cannot be tried, as for a download that the user turned off, the switches are bisected for those that it needs. Meson notes the user's options, so it runs `setup --wipe`, with the compilers that it has, and if need be the flags. These runs are repeated after a regeneration, and when a file that they read changes.

An old entry fails the build only if the generator makes other files without it. `--redo` puts in the new answers. To drop the old ones would not do: `check_type_size` and `pkg_check_modules` ask again only if another entry is missing, and the build may lack the first run's variables.

An answer that never agreed is old under CMake if a header or `.pc` file that only a first run reads is newer than the user's. Otherwise it lists the manifest.

**What failed.** At first the defaults came from a run with no options, and the answers from one with all. A tester showed that neither is a first run: nested options went unchecked, and flags that a project sets after its probes changed their answers, which `--redo` then put in. Any edit since the first run also counted as a cause, even for an answer that a variable or the user had given. `cmake/defaults_behind_a_choice`, `cmake/answers_that_are_not_old` and `meson/old_default_flags` show these.

The first run also got only the variables that the project names, and the rest from the present shell. But CMake's modules read `VIRTUAL_ENV` and `ZLIB_ROOT`. It now gets all, under seal (`cmake/variable_that_only_cmake_reads`). Other slips let `--redo` drop a search path that had made no difference yet, or undo a new configuration (`meson/search_path_comes_to_matter`, `cmake/configured_afresh`).

**Cost.** A whole configuration, observed, in the first build and after each such change.

**Real projects.** zlib, jansson, Google's benchmark, inih, Expat, zix and cJSON each went through an edit, a commit and checkouts of other releases. That made 34 builds, each compared with a fresh directory. None was listed. Three were `stale`, and in each ninja would have left other files: benchmark's version from git twice, and zlib's defaults once. After the remedies, only files with coverage stamps, the files of probes and regenerated manifests differed. The check also passes under Meson 1.12 with ccache.

zlib also showed that a file which a try is given counted as changed in every build, so the generator was tried each time (`cmake/file_of_the_first_run_settles`).

**Seeds.** Just before this change, the differential test ran about 1,000 of the seeds from 1,001,000 to 1,002,999. Four failed: one for [the generator's entry in the log](bugs/generator-with-an-old-log-entry.md), and two for [a damaged file](bugs/damaged-output-fails-a-command.md). In 1,002,257 the test expected too much: a source's time went back and forth, and its reference lacked the earlier entry of ninja's log. It now spares that one link, and only if ninja skips it too when it builds every turn alone.
