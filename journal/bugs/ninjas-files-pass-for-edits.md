# Partly open: an undeclared file that real ninja had written again passed for an edit

**How it showed.** Quarry ran an edge that ninja would skip, and the build failed since that "would change" a file which the user never touched. Nothing was lost.

1. The edge copies its program to a directory among the sources, and real ninja ran it last. If an undeclared header made it due, this was new with [the fix for those](unreached-edges-are-due.md).
2. The edge writes the file after its output, ninja had run it twice and had regenerated the manifest, and this was Quarry's first build there.

**Found by.** A review of the fixes to `quarry ninja`.

**Cause.** In 1, a write while ninja ran the edge counted as the edge's only in a separate build directory. In 2, the regeneration rewrote the log, which then placed the end of the run at the output's time.

**Fix.** For 1, a rerun may replace a file that Quarry saw the edge create, and that was last written while ninja ran that edge again (`isRenewedByNinja`). Its old bytes go to `.quarry/displaced`.
For 2, a run from before a regeneration may have lasted as long after its output as it took in all (`followedOutput`). That counts only in a separate build directory, where the old bytes are kept too.

**Wrong guess.** That the log's times suffice for 1. An edit in the last milliseconds before ninja starts has the same signs.
So the file must also be no older than the outputs.

**Undone.** At first an older file passed too, if it was a copy of an output, or if the rerun had missed no file. That [took an edit from its place](fixes-removed-edits.md), which is worse than a refusal.

**Still open.** A file that the edge writes before its outputs is still taken for an edit, as in the sixth version. `rules/ninja_renews_a_header_among_the_sources` is marked as a known bug.

**Tests.** In `rules`: `ninja_renews_a_copy_among_the_sources`, `ninja_renews_a_header_after_its_output`, `edit_just_before_ninja_ran` and `first_build_after_ninja_regenerated`.

**Cost.** A copy in `.quarry/displaced` for each such file. If the user saved it just while ninja ran the edge that makes it, that is where the edit is then, and the build says so. The time is not measured.

**Outcome.** Gone with the guesses at owners. A file of unknown origin in the build directory makes its reader unverified, and any other is a source. See [the new rules](../ninja-rules.md).
