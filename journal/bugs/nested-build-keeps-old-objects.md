# Partly open: a nested build kept old objects

**How it showed.** The program had old code, and the build succeeded.

1. An edge runs `make` in a vendored directory among the sources. After a change to a flag, to `$CFLAGS` or to a header outside the project, `make` found its objects up to date.
2. A custom target holds a build in the build directory. After one build with nothing to do, a change to a header that it does not track went unheeded.

**Found by.** A tester of the clients.

**Cause.** In 1, Quarry may not remove the objects, and called them stale only if a file of the project had changed that the edge no longer read. In 2, the record of the idle run replaced the full one.

**Fix.** For 1, an edge that is out of date and reuses such files is tried without them, and that is undone (`judgeReused`). If two tries, a second apart, agree on other bytes, the build fails and names the file.
For 2, a run that keeps its files keeps the looks that made them (`keepLooks`).

**A regression.** At first an `ExternalProject` that CMake builds among the sources never settled. A try changed the nested ninja's logs, which no undo restores, and its steps kept each other out of date. A review of the fix found that.
An edge that shares a file with another, or meets such a cache, is no longer tried (`rules/external_project_among_the_sources_settles`).

**Rejected.** Failing after every change to the environment or the `Makefile`. Each new terminal would be refused.

**Tests.** `rules/nested_make_keeps_old_objects` and `rules/always_run_edge_keeps_its_looks`.

**Cost.** In 1, the whole nested build runs once more whenever its edge is out of date, as in a new terminal, and twice if a file differs. Not measured. After an upgrade of the compiler, the objects must be removed. So must [one with a version in it](nested-build-with-a-version.md).

**Open.** An edge that uses the network or the console is not tried, since it may fetch something else or ask the user. Nor are those of the regression, or one whose files only real ninja has made. Those can still reuse a stale file (`rules/console_edge_reuses_a_stale_file`).

**Outcome.** Such an edge is now tried in a view. If that cannot be done, it is listed as unverified. See [the new rules](../ninja-rules.md).
