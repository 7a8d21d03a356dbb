# `quarry ninja`

## What its bugs taught

- **Guessing does not converge.** Each detector for a stale or edited file was followed by a case that it missed, and some fixes destroyed the edits that others protected. Many rows below are marked as superseded, by [rules](../../ninja-rules.md) that try a command where it can change nothing.
- **Copy before replacing.** Every loss here was a file of the user's that passed for a leftover.
- **Replay, and do not infer.** Which cached setting was the user's choice cannot be read from CMake's files. [Running the recorded options again](../../ninja-replay.md) in an empty directory shows it.
- **Real ninja may run at any time.** Its log and its times must stay right after every kill and every refusal.
- **Random projects beside real ninja** found what reading did not.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Private files reached the shared cache](../private-uploads.md) | Seven ways in which `quarry ninja` sent what no step needed. |
| [A step had other tools than the user's shell](../tools-of-a-step.md) | A remembered search of the `PATH`, `LPATH`, and bytes that JSON cannot hold. |
| [Declared edges no longer reached the cluster](../declared-edges-stayed-here.md) | Keeping private files back had also kept back the name `.git` and the system's libraries. |
| [`quarry ninja` destroyed files of the user's](../ninja-destroys-files.md) | One function with a journal now takes every file, and a harmful rerun is stopped and undone. |
| [`quarry ninja` made changes twice](../ninja-changes-twice.md) | Actions and edges that alter sources run only when ninja would, and what actions write is a source. |
| [A build directory kept quarantined results](../ninja-keeps-quarantined-results.md) | Records name their entries, and the state has a new version that reads the old ones. |
| [Stale files, and edges that share a file](../ninja-stale-files.md) | Twelve silent differences from a clean build, each with its cause. |
| [A busy loop, a stack overflow and a skipped lock](../ninja-loops-and-locks.md) | Four small faults of `quarry ninja`. |
| [A file that a failed ninja left among the sources](../ninja-failure-leaves-a-source.md) | It is caught if it shadows the new one. Open: nothing else tells it from a file of the user's. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A file of an earlier configuration](../file-of-an-earlier-configuration.md) | It is in doubt once the build files name it less often. Open: configurations that Quarry never saw. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [An edge built on its own undeclared file](../edge-builds-on-its-own-file.md) | A run without the file, which is undone, tells building on it from comparing. |
| [A kill had an edge change a source twice](../ninja-kill-repeats-a-change.md) | The log is written as soon as such an edge has ended. |
| [Edges that cannot be observed destroyed files](../ninja-unobserved-edges.md) | They now get the disk as ninja would leave it. Open: they may build on their old files. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A rerun overwrote what git keeps](../ninja-rerun-reaches-git.md) | Tracked caches and repositories are guarded. |
| [A project that compares its headers was refused](../ninja-refuses-compared-headers.md) | A listing took another edge's claim, and a rewritten header passed for a source. |
| [Two edges met one leftover at once](../ninja-races-on-a-leftover.md) | A race hung a build, and a hard link counted from the shelf. |
| [A regeneration overwrote an edit](../regeneration-is-not-guarded.md) | One that ninja would skip is observed, and the user's files are put back. |
| [Real ninja after a killed rerun](../ninja-after-a-killed-rerun.md) | A second process undoes the rerun. Open: a loss of power. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [Edges that shared a depfile failed](../../bugs/shared-depfile.md) | They now take turns. |
| [Small differences from a clean build](../ninja-small-differences.md) | Open: a status time, a directory's mode, the name `.quarry`, and four changes that go unheeded. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [What CMake does only once outlived a change of release](../cached-configuration.md) | Its first run is tried too. |
| [Old bytecode is used](../old-bytecode.md) | A try goes without it. |
| [A swapped dyndep file makes a script run](../swapped-dyndep-file.md) | A swap that could change a dyndep file fails by name. |
| [After a swap, ninja misses a backdated source](../backdated-after-a-swap.md) | The log has the swap's time. |
| [A kill just after a swap made the next build fail needlessly](../killed-after-a-swap.md) | By the old record, the new file looked edited. |
| [A swapped depfile left its edge due](../swapped-depfile.md) | It named a header that was newer than the object. |
| [What 2,000 more seeds found](../two-thousand-seeds.md) | An edited archive was lost, and `cp -n` stayed stale. |
| [The generator's files were old, and the build passed](../unlisted-generator-sources.md) | It is tried again after any change. A cached option has no fix. |
| [A marker that came just after the generator had run was missed](../unlisted-marker.md) | The generated files' bytes tell it from an edit. |
| [A mount below /tmp cost an overlay for each of its entries](../crowded-tmp.md) | Most were left by killed builds. |
| [Ctrl-C skipped a script's cleanup](../ninja-interrupt-signal.md) | Commands got SIGTERM, and two seconds. |
| [Half an output stayed after Ctrl-C](../ninja-half-an-output.md) | It is set aside. |
| [An unfinished regeneration counted as done](../ninja-unfinished-regeneration.md) | A file marks it until it ends well. |
| [A default target passed for an action](../ninja-default-target-as-action.md) | Only its first output was looked at. |
| [A varying output excused any difference](../ninja-varying-output-reused.md) | A run that builds on its old output ends no doubt. |
| [Cargo, Java, zip and chmod gave a needless `stale`](../ninja-needless-stale.md) | Random names, a JVM's counters, times of access and modes. |
| [A directory's old mode reached an archive](../ninja-directory-mode.md) | A try gets the fresh mode. |
| [A lone depfile defeated views](../ninja-lone-depfile.md) | Its directory was both hidden and made. |
| [In a view, a look for a process found none](../ninja-look-for-a-process.md) | It is an obstacle. |
| [With every builder dead, `quarry ninja` failed](../ninja-without-builders.md) | `no_builder` counts as no cluster. |
| [A killed `quarry ninja` stayed `accepted`](../ninja-killed-with-its-machine.md) | A shell tells the cluster, or the next build there. |
| [A swap undid the variables that the user had configured with](../swap-undid-the-configured-environment.md) | Any change was taken for the cause of any difference. |
| [A swap brought in the header of CMake's second run](../swap-took-the-second-run.md) | The first run could only excuse a file. |
| [An old version passed because it shared a word with the time](../version-joined-to-the-time.md) | The whole word was excused. |
| [A test that wrote to its copied data made the next build stale](../test-wrote-to-its-copied-data.md) | Every edited file counted as used. |
| [A guarded try_compile kept its old answer](../old-answer-of-try-compile.md) | Its entry was not known for a probe's. |
| [A cached option kept its value when its default changed](../option-keeps-its-old-default.md) | a replay with the recorded options |
| [A probe kept its answer after its header had changed](../probe-of-an-updated-header.md) | a first run is tried |
| [Generators kept what pkg-config said](../old-answer-of-pkg-config.md) | a first run is tried |
| [An old version formed one number with the time](../version-and-time-in-one-number.md) | the time is cut out |
| [--redo refused a target that only the new manifest has](../redo-refused-a-new-target.md) | Targets were looked up too early. |
| [A generator under `--redo` overwrote an edit](../redo-overwrites-an-edit.md) | it is watched, and each file is copied first |
| [`.quarry/state` held secrets in clear](../secrets-in-the-ninja-state.md) | variables are sealed |
| [A swap dropped a variable that was set all along](../swap-drops-a-variable.md) | recorded ones are laid over the user's |
| [Files that matter were taken for the generator's notes](../generators-notes-that-matter.md) | they are compared |
| [`install` and globs picked up the files in `.quarry`](../patterns-match-quarrys-files.md) | numbers for names; views outside the project |
| [A build among the sources missed changes](../generator-among-the-sources.md) | exceptions meant for a separate directory |
| [A swapped input of the generator kept its old time](../swapped-input-keeps-its-time.md) | the manifest is dated too |
| [An edge failed on a view's directories](../closed-directories-of-a-view.md) | mode 000 |
| [Quarry skipped a generator that ninja would run](../generator-with-an-old-log-entry.md) | the log's time counts |
| [A killed build of root's left files behind](../root-killed-in-a-users-directory.md) | a shell sweeps |
| [A command could race past a view's guard](../race-past-a-views-guard.md) | it reads only in overlays, and on older kernels no connection reaches the kernel |
| [An edge that cannot be tried can miss an edit](../edges-that-cannot-be-tried.md) | open; no design can mend it |
| [A command fails on a damaged built file](../damaged-output-fails-a-command.md) | it is tried without the file |
| [`install` ships a copy whose source went before the first build](../install-ships-an-unknown-copy.md) | it is tried, and listed |
| [A generator that cloned a local path could not be tried](../clone-of-a-local-path.md) | git is made to copy |
| [CMake's findings about the compiler were never checked](../old-compiler-of-cmake.md) | a try goes without them |
| [`--redo` took away sources that CMake would not fetch again](../redo-empties-fetched-sources.md) | they passed for leftovers |
| [CMake's notes for Qt and its probes failed builds](../cmakes-own-files-compared.md) | they were compared |
| [`--redo` dropped a dependency that other variables had found](../redo-drops-a-dependency.md) | listed, or refused by name |
| [A regeneration's files passed for a fresh directory's](../second-run-passes-for-a-first.md) | only a first run's cache was compared |
| [`--redo` never mended a fetched file among the sources](../redo-spares-a-fetched-source.md) | it is swapped after the run |
| [`quarry ninja` keeps old settings of CMake and Meson](../generators-keep-old-settings.md) | a replay with the recorded options |
| [ninja's commands got SIGTERM after a hang-up](../hang-up-passed-on-as-term.md) | The interrupt keeps its cause |
| [`clean` made sources of outputs](../clean-makes-sources.md) | A removal counted as making. |
| [A held edge forgot some looks](../held-edge-looks.md) | Files that it only asked about, and those beside the project. |
| [`quarry ninja` trusted a stat](../ninja-trusts-a-stat.md) | Another disk or a mapping hid an edit. |
| [Edges before an action](../edges-before-an-action.md) | They ran again after it, or missed its change of a source. |
| [A regeneration made sources of outputs](../regeneration-adopts-outputs.md) | It makes ninja's log anew. |
| [A held edge can miss an edit](../held-edge-unseen-inputs.md) | Nobody saw what it reads. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A build that was cut short unguarded later edges](../interrupted-rerun-unguards.md) | New times made them due for ninja. |
| [Three fixes to `quarry ninja` had faults](../ninja-fixes-reviewed.md) | A trial's manifest, a shared depfile and a clone. |
| [A second configuration was refused](../configurations-share-a-file.md) | Another manifest's edges were no makers. |
| [A broken hard link came back](../translation-broken-link.md) | An equal copy counted as no change. |
| [After an interrupted build, `install` kept the old program](../old-times-skip-install.md) | New bytes kept an old time. |
| [A build of some targets left later edges due for ninja](../unreached-edges-are-due.md) | They then ran with no guard. |
| [Builds that rewrite one source refuse each other](../rewritten-by-another-build.md) | The change passes for an edit. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A header that CMake no longer copied stayed](../dropped-copy-stays.md) | Only its source's path named it. |
| [One configuration removed the other's files](../other-configuration-loses-files.md) | Its edges passed for gone. |
| [A push to a repository on disk failed builds](../push-to-a-bare-repository.md) | Its files passed for sources. |
| [A second configuration failed on a patched project](../configurations-patch-one-project.md) | The patched file passed for a leftover. |
| [The build after a refusal overwrote the edit](../second-build-forgets-a-refusal.md) | The refusal's line in ninja's log dated the edit. |
| [An install as root left a directory that the user could not use](../install-as-root.md) | Reruns made its files root's. |
| [A directory that the user may not enter counted as empty](../closed-directory-counts-as-empty.md) | Every failed look counted as absence. |
| [A read-only directory broke the undo](../undo-in-read-only-directories.md) | Only root could move its files. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A held edge missed a change of a listed input](../held-edge-remade-input.md) | Nobody had seen it read that. |
| [A rejected result left its edge due for ninja](../rejected-result-unguards.md) | A whole round was taken out of the log. |
| [Without times of birth, ninja's files pass for sources](../no-times-of-birth.md) | The main sign is missing. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A failed run lost its edge's marker](../failed-run-loses-its-marker.md) | The next run then destroyed an edit. |
| [A killed build left a launcher](../launcher-outlives-its-client.md) | Go's scheduler waited for a `vfork`. |
| [A file that ninja had written again passed for an edit](../ninjas-files-pass-for-edits.md) | The build was refused needlessly. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A kill made the next build refuse](../kill-after-a-rerun-refuses.md) | The run's record was not saved. |
| [An undo acted through a link](../undo-through-a-link.md) | Old files landed in the user's directory. |
| [A stopped rerun left compilers that spun](../stopped-rerun-leaves-compilers.md) | They had process groups of their own. |
| [Only the bytes of a generated file counted](../generated-file-only-bytes.md) | An archive kept an old owner or capability. |
| [A file that an always-run edge marks is made in every build](../marked-file-is-made-again.md) | No old mark may stay. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A nested build kept old objects](../nested-build-keeps-old-objects.md) | Its `make` did not know what had changed. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A nested build was refused after a turn of ninja](../nested-build-after-ninjas-turn.md) | Its files passed for stale, or for edits. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A nested build with a version in one object is refused](../nested-build-with-a-version.md) | The object is stale, and lies among the sources. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [Three fixes removed edits, and one let a stale object pass](../fixes-removed-edits.md) | Reruns, tries and the warden kept no copy. |
| [An undo removes an edit that was saved during the run](../undo-removes-an-edit.md) | A failed rerun now keeps a copy. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A file from ninja's time was hidden](../file-from-ninjas-time-is-hidden.md) | It passed for an edge's leftover. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A needless rerun harmed more than plain files](../reruns-harm-beyond-plain-files.md) | Hard links, disks and directories had no guard. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [A held edge missed three kinds of change](../held-edge-misses-three-changes.md) | Its output stayed stale. |
| [A new `GIT_TAG` was refused](../new-git-tag-is-refused.md) | The clone script had changed. |
| [A hard link passed for the generator's file](../hard-link-passes-for-the-generators.md) | It has its source's birth. |
| [A cluster that was down changed CMake's answers](../cmake-probe-without-cluster.md) | Every `try_compile` goes to real ninja. **Superseded** by [ninja's rules](../../ninja-rules.md). |
| [`--redo` overwrote edits of an edge's other files](../redo-overwrites-edits.md) | They are copied first. |
| [Some cached values passed for the user's choices](../values-that-pass-for-choices.md) | refused if the clock, an earlier run or a removed file can have left them |
| [An old default behind an option passed for a choice](../old-default-behind-an-option.md) | The looks of all replays count. |
| [A hidden dependent option was dropped](../hidden-option-is-dropped.md) | A new cache keeps the entries that no replay makes. |
| [A preset's old value passed for a `-D`](../untyped-value-of-a-preset.md) | A command that was seen gives the options. |
| [Edits of a source were called harmless](../edits-called-harmless.md) | Each change that the generator can see has a replay. |
| [A dropped option was refused for good, and a renamed one was dropped](../dropped-option-is-refused-for-good.md) | An option goes only by the user's run. |
| [`--redo` keeps no copy of a file that a server overwrites](../redo-misses-a-servers-write.md) | open |
