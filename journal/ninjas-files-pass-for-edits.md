# Open: an undeclared file that real ninja has written again can pass for an edit

**How it shows.** Quarry runs an edge that ninja would skip, and the build fails since that "would change" a file which the user never touched. Nothing is lost. Removing the edge's output lets the build go on.

1. The edge copies its program to a directory among the sources, and real ninja ran it last. If an undeclared header is what makes it due, this is new with [the fix for those](unreached-edges-are-due.md). That run used to go unguarded.
2. The edge writes the file after its output, ninja has run it twice and has regenerated the manifest, and this is Quarry's first build there.

**Found by.** A review of the fixes to `quarry ninja`.

**Cause.** In 1, a write while ninja ran the edge counts as the edge's only in a separate build directory, since the user may save a source at any time. In 2, the regeneration probably moves the edge's time in the log off that of the file; that was not traced.

**Left to try.** For 1, trusting the log for a file that git ignores and that the edge's record has. No fix was attempted.

**Tests.** `rules/ninja_renews_a_copy_among_the_sources` is marked as a known bug, and so is `rules/first_build_after_ninja_regenerated`.
