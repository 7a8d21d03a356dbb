# A translation refuses a link or a comparison that does not matter

Fixed for `compile_commands.json` and for tests. Open for other links and for edges. 0.8 built all of these.

**Found by.** A tester of real projects.

**How it shows.** With `GLOB_RECURSE`, a link out of the project fails the generator. A script with `-nt` in a branch that never runs is refused.

**Cause.** CMake's walk asks whether each link is a directory, which [counts as a use](translation-links-out.md). Comparisons are [read from text](translation-flattened-times.md).

**Fix.** A link to a `compile_commands.json` is not watched: it leads to one file, of the user's own build. A test runs in each order of the two sources, and passes if every run does.

**Cost.** Such a test runs up to eight times in one step, and a later run finds the files of earlier ones. A command that reads that link finds nothing, as in 0.8.

**Why the rest is open.** A link's time of access cannot tell that walk from `fs.is_dir`, whose answer matters. An edge cannot run twice, since its files are its result.

**Tests.** `TestTranslationWalksPastALinkForEditors` and `TestTranslatedTestsPassOnlyInEveryOrderOfTwoSources`.
`TestTranslationWalksPastAnyLinkOutOfTheProject` and `TestTranslatedEdgeHasAComparisonThatNeverRuns` are expected to fail.
