# Real ninja ran an edge whose rerun was killed

**How it showed.** Quarry reran an edge that ninja would skip, and was killed. Real ninja then ran that edge, with nothing to stop it from overwriting the user's edit. It also ran those whose reruns had already ended.

**Found by.** A review of the fix for [destroyed files](ninja-destroys-files.md).

**Cause.** The edge's outputs are aside during the rerun, and its line in ninja's log is paused, since ninja must not trust what may be half written. Only the next Quarry put them back, and lines were restored only when the build ended.

**Fix.** A second process, the warden (`warden.go`), is told of each file before the command writes it. Once its pipe closes, it waits for the command to die, removes those files, puts back all that was aside and restores the line.
It shares the directory's lock, so the next Quarry waits for it. A rerun that has succeeded restores its line at once.

**Test.** `test/ninja/testdata/rules/ninja_after_a_killed_rerun.txtar`. The older scripts with a kill now kill the warden too, so that they still try the next build's recovery.

**Cost.** One more process in a build that runs an edge on the user's machine. A build of one such edge took 44 ms, against 39 ms (mean of 60, on 4 shared cores).

**Rejected.** Having the launcher undo the run. It is not there while the outputs are being taken or put back.

**Open.** If the warden dies too, as with a loss of power or a killed container, or ninja starts before it has finished, ninja still runs the edge (`rules/ninja_after_a_crash`), and those after [the reruns that had ended](unreached-edges-are-due.md).
With no process left, the log must say either that a half-written output is good or that the edge is due. Only running the edge on a private copy of the disk would avoid that, and it would no longer run as the user's commands do.

**Narrowed.** Before the first such run of a build, Quarry copies each file that the records show the user to have edited (`spares.go`). If ninja overwrites one after a crash, Quarry's next build moves the copy to `.quarry/displaced` and says so (`rules/edit_outlasts_a_crash_and_ninja`).
That costs one copy of each such file in such a build. It does not cover an edit after the crash, or the files of an edge that only ninja has run.
Making ninja's logs unreadable during the run would stop ninja after a crash. It was rejected, since ninja's error names no cause, and removing the log, which is the usual remedy, runs every edge.

**Outcome.** Gone with the undo: Quarry reruns nothing on the user's disk. See [the new rules](../ninja-rules.md).
