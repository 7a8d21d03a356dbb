# Open: an edge that runs only when ninja would can miss an edit

**How it shows.** The edge keeps a stale output, and the build succeeds, after an edit of a source that the manifest does not list, if:

1. it is a final edge in the console pool, and real ninja ran it last;
2. real ninja ran it last, and it reads that source after it has altered another;
3. it rewrites that source itself, as a package manager does with a lock file.

The tester also saw it miss a removed file and an added one after ninja had run it again.

**Found by.** A tester of the clients.

**Cause.** In 1 and 2 nobody has seen what the edge reads: Quarry does not run it, or stops it at its first change of a source. In 3 the record has a write and no look, and does not say that the edge read the file.

**What is left to try.** No fix has been attempted. For 3, a write could note that the file was read, but then every edit of a patched source fails the build.
For 1 and 2, such a record could count every tracked file as read, at the price of a failure after any edit.

**Tests.** `rules/held_edge_built_by_ninja` and `rules/held_edge_rewrites_its_input`, which are marked as known bugs.
