# Partly open: a needless rerun harmed what the guard did not look at

**How it showed.** A run that ninja would skip, as in a new terminal, did each of these and succeeded.

| harm | cause | test in `rules` |
| --- | --- | --- |
| It overwrote a tracked source through a link from `cp -al`. | Only an edge's files counted as other names, and only for a link that was there before the run. | `write_through_a_hard_link` |
| It wrote its image to a block device again. | Paths in `/dev` were not observed. | `rerun_spares_a_disk` |
| It removed the user's empty directory or pipe, or opened a closed directory. | Only files with bytes were guarded. | `rerun_spares_directories_and_pipes` |

**Found by.** A tester of the clients.

**Fix.** A write to a link is a write to the source behind it (`linkedSources`). Such a run is stopped at a block device, or at a pipe of the user's in the project. It is undone if it has removed a directory of theirs there or changed its mode (`harmedDir`).

**Cost.** Those edges run only when ninja would from then on, even if they only touch the link. One more `statx` when a command opens a file for writing again. Not measured.

**Open.** A write to a character device, such as a serial port, or to `/sys` is still repeated (`rules/rerun_writes_to_a_terminal`). The tracer sees only that it is opened for writing, as `/dev/null`, `/dev/tty` and a graphics card are by harmless commands.

**Outcome.** Gone with the undo: Quarry reruns nothing on the user's disk. See [the new rules](../ninja-rules.md).
