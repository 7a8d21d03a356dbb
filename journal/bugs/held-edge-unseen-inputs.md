# Partly open: an edge that runs only when ninja would can miss an edit

**How it showed.** The edge kept a stale output, and the build succeeded, after an edit of a source that the manifest does not list, if:

1. it is a final edge in the console pool, and real ninja ran it last;
2. real ninja ran it last, and it reads that source after it has altered another;
3. it rewrites that source itself, as a package manager does with a lock file.

The tester also saw it miss a removed file and an added one after ninja had run it again.

**Found by.** A tester of the clients.

**Cause.** In 1 and 2 nobody has seen what the edge reads: Quarry does not run it, or stops it at its first change of a source. In 3 the record had a write and no look.

**Fix.** For 3, the record has a look at each source that the edge read and then wrote, as it left that. At first this refused builds in which two edges raise one build number, so a file that was as another edge left it passed. That let a second edge hide an edit by rewriting it.
Now a run moves the other edges' looks on to its own bytes only if it found what they had left, or if they too ran in this build (`rules/two_edges_rewrite_one_source`, `rules/second_edge_rewrites_an_edit`).

**Still open.** All that follows a run by real ninja, or the loss of `.quarry`. To see the looks, Quarry would have to run an edge that the second rule forbids it to run.
Counting every tracked file as read by such an edge was tried. It caught 1 and 2, but a CMake project with one `USES_TERMINAL` command then failed after each edit of an unrelated C file, so it was dropped.

**Tests.** `rules/held_edge_rewrites_its_input`; `rules/held_edge_built_by_ninja` is marked as a known bug.

**Cost.** An edit of a source that such an edge has patched fails the build, unless the manifest lists that source, until the edge's output is removed or touched. So does [a change by another build](rewritten-by-another-build.md).

**A script that met this by chance.** `held_edge_only_asks_about_a_file` created a file just before it ran ninja, and failed once in the suite. By hand, 149 of 600 runs failed, all with the file at most 4 ms older than the edge.
Ninja's log cannot tell such a file from one that the edge left, so Quarry does not hold the edge to it. The script now waits 0.1 s, and demands the same as before.

**Outcome.** Such an edge is now tried in a view. If that cannot be done, it is listed as unverified. See [the new rules](../ninja-rules.md).
