# An edge that runs only when ninja would forgot some of its looks

**How it showed.** A final `USES_TERMINAL` command, or one that had altered a source, kept a stale output, and the build succeeded:

- after a change to a file that it had only asked about, as a nested `make` or `test -f` does;
- after a change beside the CMake directory: any change in a checkout under `/var`, `/opt` or a dot directory, and a file that was added or removed in any checkout.

**Found by.** A tester of the clients. Work on the fix found two more: a file that came to a listed directory during the run, and an action that became an ordinary edge and went on ignoring the system and the user's settings.

**Cause.** Such an edge's record was cut down to what is worth a failure, and the cut was too deep. It dropped every look that opened nothing.
Beyond the project it kept only what was a regular file at that moment, and it took the whole path as the sign of a system file or a setting.

**Fix.** A file that was only asked about counts by its bytes, so a touch still fails nothing. All of the repository around the project counts. Beyond that, removed files, absent names and listings count too,
and the directories that a path shares with the checkout are no sign. A listing stays as the edge saw it. An action that gains a dependent runs once more.

**Tests.** `rules/held_edge_*` and `TestWhatLiesBesideACheckoutIsNotTheSystems`.

**Cost.** More builds fail and name a file. Such an edge that runs `git status` asks about every tracked file, so an edit of any fails the build until its output is removed or touched. Edges that ninja always runs are spared.
The files that were asked about are hashed; that is unmeasured.
