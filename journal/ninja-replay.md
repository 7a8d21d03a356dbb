# Replaying the user's options

**Problem.** CMake and Meson keep old settings by design. `quarry ninja` promises the files of a fresh directory, so it needs the user's configuring command, and 0.9 [guessed that](ninja-first-run.md) from help texts, patterns, git's log and bisection. Ten histories gave [old files with exit 0](bugs/generators-keep-old-settings.md), and each fix had been one more guess.

**The rule.** A fresh directory is what the recorded options and variables give in a wholly empty one. A setting is recorded as the user's only if nothing else can have caused it, or Quarry saw the command.

## Options

| option | why |
| --- | --- |
| Add a guess for each new kind of cache entry | Done through 0.9. Nine of the thirteen late finds were still about the generator. |
| Say that the cache is an input | Simple, and as wrong as ninja. It breaks the promise of a fresh directory. |
| **Replay, and record only what is certain** | Chosen. It refuses two ordinary histories, once each: an edit together with a new `-D`, and an edit before the first build of a directory that has options. |
| Require the link named `ninja`, which sees every command | It would refuse every directory that was configured without. The link only adds certainty. |

A default of another branch and a choice of the user's leave the same cache, sources and times. So no rule that does not see the command can avoid those two refusals and still be right.

## How it works

The replay is now the generator's try. 0.9 ran a regeneration as its try, a first run beside it, and more runs for the defaults, the platform, the files written once and the sufficient variables.

1. Settings that somebody else's run has changed are candidates, if nothing that the replay looks at has a newer status time than the last check. They are added by kind: toolchain file, compilers, other settings, entries of the project's own. Each is then left out in turn, so that one which follows from another is not pinned. An entry with no type can only be the user's, and is always taken.
2. Other settings that differ are given to one more replay. If that makes the same files, they stay in doubt and stop nothing. Otherwise the build fails, and `--redo` does not decide.
3. If files still differ, a regeneration with the user's cache shows whether the cache is the cause. Answers that a replay once had too are old: the replay's files and cache are swapped in. Its manifest is swapped too if no further edge becomes due, or under `--redo`.
4. Answers that no replay ever had come from variables that the build lacks, if nothing has changed. The manifest is then listed, and the regeneration serves as the try. After a change they fail the build, as in 2.

The options are in `.quarry/settings.json`, apart from the state, since they cannot be made again. The state keeps its format: it only loses fields, so 0.9 and this release read each other's. The options that 0.9 guessed are not taken over, since some are the wrong answers that this mends. Its variables are.

## What failed, and wrong guesses

- **"A missing file's directory stands for it"** refused nearly every first build with options. CMake looks for `Platform` and `PreLoad.cmake` in every project's top directory, and a second build directory, or `.quarry` in a build among the sources, gives that a new time. Those names no longer count, nor does a directory whose last change was a build's. That leaves a gap: a file that is removed just before such a change, and that only an unseen run had found.
- **Settings were first judged only if files differed.** A `-D` that came with an edit and only *removed* a configured file then passed: the old file was still there, and equal to the replay's. `rules/file_of_an_earlier_configuration` caught it.
- **A refusal first recorded nothing.** The user's answer to it, such as `cmake -DSAFE:STRING=OFF`, was then refused again, for the same edit. It now counts as a check. A flag keeps the next build from passing merely because nothing more has changed.
- **`meson.lock` was taken for a file of the first run.** Each run writes it, so the native file's change seemed to come before. Its birth counts now.
- **Flags were first recorded as `-D`.** That hides a later change of a toolchain's `_INIT` flags. A variable is tried first.
- **A replay after every edit** is what the rule asks of a project that calls `git describe --dirty`. Google's benchmark took 12 s for that on a busy machine. Now only the first edit of each file has a replay. If that shows no difference, further ones get a regeneration, as in 0.9. A tester showed that one edit proves nothing of a cached size, so under CMake this holds only where git asks and the project does not. Another showed that it [does not hold there either](bugs/edits-called-harmless.md), and it was deleted.
- **The replay started in the build directory.** libgit2 asks git with no working directory, so a first run from the sources has a commit and a regeneration none. The first check now tries both, and records the nearer.
- **"Nothing has changed, so it was the user"** overlooked CMake's second run, which may force a value or add to it. The tester found that. The replay is now run a second time before anything is recorded. If several commands were seen, nothing is recorded that they did not give. [Three more kinds](bugs/values-that-pass-for-choices.md) were mended later.
- **Meson refuses its own record** once the project removes an option that the user gave, even in `setup --wipe`. The replay now goes without that option.
- **Sizes of sources** needed no list for CMake, which only calls `access` on a source unless the project asks for more. Meson calls `stat` on each, and the observer does not say which process asked. So for Meson the size counts if a `meson.build` has `fs.size` or runs a command.

## Real projects

Each was configured with one to five options in a directory beside the checkout, and went through ten builds: the first, two edits of a source, a commit, an edit of the build file, a commit, a new option, a branch 60 to 300 commits back, the way back, and no change. After each, its commands and files were compared with those of a fresh directory at the same path. Where a target is named, only that was built.

| project | refusals | other files than the fresh directory's |
| --- | --- | --- |
| RocksDB (CMake; `build_version.cc.o`) | none | that source and its object, which hold the time of the first configuration |
| zlib (CMake) | none | three files with a stamp for coverage |
| libuv (CMake, Clang; `uv_a`) | none | none |
| Expat (CMake; `expat`) | 2, on the branch and back: another default of `EXPAT_DEV_URANDOM` | none |
| libgit2 (CMake; one object) | 2, on the branch and back: another default build type | a header with an old commit, until the working directory was recorded |
| Google's benchmark (CMake; one object) | 3, after the first edit and each commit: git's version is in a command. `--redo` ends each. | none |
| pkgconf, FriBidi, libfuse (Meson) | none | none |

That is 7 refusals in 90 builds. In each, ninja would have kept a setting or a command that a fresh directory lacks. A second pass over libgit2 was refused needlessly in its first build, since another package had been installed meanwhile. The loader's cache no longer counts (`cmake/unrelated_package_is_installed`). That pass then went through its first six builds with equal files. None of these histories has one of the two accepted refusals. The tester ran about 120 small histories.

**Cost.** With three or four projects at once on four cores, RocksDB's first build took 42 s, for about seven configurations. A build with one replay took 9 to 18 s, and a further edit of the same file 7 s. Under Meson, a project that runs a command while it configures is now tried after each edit: 2 s for FriBidi and 5 s for pkgconf.

**Size.** The aim was 1,000 lines fewer, and it was missed. The guesses were 1,259 lines. Their place took more, so the generator's code went from 2,787 lines to about 2,890: the replay's package, which also records seen commands, and the judging of settings. The prototype's 50 lines had no variables, no generator that needs the network or an option to run at all, no second runs, and none of the refusals' remedies. Most of what remains in `generated_*.go` serves directories that were configured with variables which the build lacks. To refuse those would have saved most, and refused ordinary work.

## Tests that asked for a guess

Each is in `test/ninja/testdata`. The earlier form is at 6021fa1d.

| tests | asked for | now |
| --- | --- | --- |
| `cmake/default_changes_in_git_before_the_first_build` | git's log tells a choice from old defaults | All three are named. The user drops two and keeps one, and the file must be the same as before. |
| `cmake/default_changes_before_the_first_build` | a listing | A refusal, which is stricter. |
| `cmake/new_choices_are_no_old_defaults`, `rules/file_of_an_earlier_configuration`, `cmake/option_gets_another_default`, `cmake/defaults_that_follow_a_choice`, `cmake/fetched_sources_stay` | a `-D` that comes with an edit is a choice | The first accepted refusal and then the same files, or a build between the two. The third is unchanged. |
| `cmake/answers_that_are_not_old`, `cmake/pkg_config_path_of_the_first_run`, `cmake/install_meets_a_copy_from_before_the_first_build`, `meson/dependency_found_later` | a listing after an edit and an unseen run | A refusal that `--redo` does not end, but for the third. After `--keep-settings`, the same listing and files. |
| `cmake/swap_takes_the_first_run` | the likeness of lines tells whether a default was given | With a build before the edit, the same files. Without, a refusal. |
| `cmake/first_run_differs_from_the_second`, `cmake/regeneration_is_a_second_run` | a second run's commands are listed, or refused | After Quarry's own regeneration the first run's are swapped in. After another's, the option is named. |
| `cmake/{guarded_try_compile,probe_of_an_earlier_release,old_result_of_a_program,defaults_behind_a_choice,old_compiler_and_system,pkg_config_path_of_the_first_run}`, `meson/old_defaults_and_answers` | a refusal, and the right files after `--redo` | The right files at once. A new compiler behind a link is refused for its other tools, which 0.9 left old. |
| `cmake/{sources_that_the_generator_does_not_list,output_of_a_failed_edge_that_is_gone,marker_before_the_generators_try,left_by_an_edge_that_only_ninja_ran}` | `CFLAGS` of the test's own passes for a choice after an edit | The builds have that variable too. Nothing else changed. |
| `cmake/toolchains_flags_behind_the_users` | a refusal in a project with no command | The project has a library, so that the flags matter. |

The tests' clean build moved the build directory away and back. That gave the top of the sources a new time, as if a file had been removed there, so it now restores that time.

New tests are `cmake/{settings_of_another_branch,cached_tools,search_before_the_first_build,ordinary_options,command_that_was_seen,version_in_a_random_word,size_of_a_source,status_of_a_source_is_cached,configured_from_the_sources,setting_of_a_second_run,option_that_was_seen_on_between_builds,regenerated_in_another_shell}`, `meson/{native_file_changes_before_the_first_build,old_default_beside_a_new_option,command_that_was_seen,size_of_a_source,chosen_option_is_removed}` and `TestABuildDirectoryOfTheLastReleaseGoesOn`.
