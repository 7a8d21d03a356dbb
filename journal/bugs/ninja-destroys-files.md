# `quarry ninja` destroyed files of the user's

**How it showed.** A build removed a commit in an `ExternalProject` clone, a submodule, objects under `.git`, the only copy of a file that an edge had compressed,
and files that were saved while ninja ran. It then reported success.

**Cause.** One function, `made`, answered two questions: whether a clean build would lack a file, and whether Quarry may remove it. A guess that is good enough for the first is not for the second.
Seven places removed or moved files. And an edge that ninja would skip was rerun with nothing to stop its own `rm -rf`.

**Fix.**

- `origin.go` says whether a file is a source, suspected or built. `take.go` says what may be done with it, and writes each removal, replacement and move in a journal first.
- A file that is set aside is never dropped. If its name is taken, it goes to `.quarry/displaced`. If it cannot go back, the build fails and the shelf stays.
- `asninja.go` works out whether ninja would run an edge. If not, the tracer bars the first call that would change a file that may be the user's, and `attempt.go` undoes the rest.
  The edge's line in ninja's log is paused, not forgotten, so that after a kill Quarry still knows that the run was not owed.
- Git is asked in every repository above a file. The project no longer widens to the home directory. SIGHUP is an interruption.
- `removeYoung`, `watchConsole`, `madeByNinja`, `isUsers` and the hiding of suspects among the sources are gone. The signs for ninja's undeclared files stay, since nothing else finds those, but none of them can now lose a file.

**Tests.** In `test/ninja/testdata/rules`: `rerun_spares_a_clone`, `stopped_rerun_is_undone`, `cleared_marker_does_no_harm`, `killed_rerun_is_not_owed`, `tracked_files_stay`, `objects_of_git_stay`, `only_copies_stay`,
`untouched_output_is_a_source`, `edited_files_of_edges_stay`, `saved_while_ninja_runs`, `displaced_leftover_is_kept`, `generator_does_not_replace_an_edit`, `hangup_is_an_interruption`, `kept_among_the_sources` and `install_prefix_is_no_part_of_the_project`.
Also `aside_test.go` and `layout/index_test.go`.

**Cost.** Not measured. Each file that is taken costs a line in the journal, and an `fsync` if it may be the user's. A file that an edge changes in place is copied first. `git ls-files` now runs for separate build directories too.
`.quarry/displaced` grows when ninja and Quarry take turns on edges with undeclared files. Some builds that used to succeed now fail and name a file.

**Wrong guesses.**

- Killing the command from the tracer's callback is not enough: the kernel may still carry out the call that was held. The call must be answered with an error.
- Guarding only the runs that ninja would skip is not enough either. `test -e marker || rm -rf ext` is harmless under ninja, and harmful once Quarry has cleared the marker.
- Remembering when building began for all files made the generator's directories look like an edge's after a regeneration. It is now used only outside a separate build directory.
- Ninja's log does not always date an output. If a `restat` edge leaves one output alone, all are logged with an input's time.

**What is left.** If Quarry and its warden are killed during a rerun and real ninja builds next, [ninja runs that edge](ninja-after-a-killed-rerun.md).

**Random search.** `TestUsersWork`, beside the differential test, has a user edit, add and track files between builds by both tools, some of them killed, and compares with what ninja keeps. It found four faults in this fix:
another edge could hide the marker from one that was run again with all files in place (that one now runs alone),
a file that was born while ninja ran its edge passed for the edge's after an edit, an action's file was hidden from it if other edges had run at the same time, and a failure's advice did not always help.
