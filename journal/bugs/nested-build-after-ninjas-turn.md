# Partly open: a nested build was refused after a turn of real ninja

**How it showed.** Quarry built, the user edited a source of a nested build, and real ninja built. Every later `quarry ninja` failed, and named a file that nobody had touched.

1. For a `make` among the sources, it named an object that was right.
2. For an `ExternalProject` in the build directory, it named the nested ninja's `.ninja_deps`.

**Found by.** A review of [the fix for nested builds](nested-build-keeps-old-objects.md). Both are older than that.

**Cause.** In 1, the edited source was read in Quarry's last run and not in this one, so all that the edge had kept counted as stale. In 2, ninja's run had changed a file of the configure step's, which passed for an edit.

**Fix.** For 1, such a file passes if a try without it writes the same bytes. For 2, a ninja's log that an edge has created below a separate build directory stays that edge's, whoever wrote it last.

**Tests.** `rules/nested_make_after_a_turn_of_ninja` and `rules/external_project_after_a_turn_of_ninja`.

**Cost.** In 1, one more run of the nested build. Not measured.

**Open.** A kept file that differs in every run, as Cargo's do, cannot be shown to be right, so it is still refused (`rules/nested_build_keeps_a_random_file`).

**Outcome.** Such an edge is now tried in a view. If that cannot be done, it is listed as unverified. See [the new rules](../ninja-rules.md).
