# A translation refuses a link or a comparison that does not matter

Fixed, but for a generator that cannot run twice. Comparisons are now [tested under two orders](../translation-two-orders.md), which ended the limits on edges that are told below. 0.8 built all of these.

**Found by.** A tester of real projects.

**How it shows.** With `GLOB_RECURSE`, a link out of the project fails the generator. A script with `-nt` in a branch that never runs is refused.

**Cause.** CMake's walk asks whether each link is a directory, which [counts as a use](translation-links-out.md). Comparisons are [read from text](translation-flattened-times.md).

**Fix for links.** One to a `compile_commands.json` is not watched. For any other, a time of access cannot tell the walk from a question whose answer matters.
So the step `|links` configures again, with each `GLOB_RECURSE` rewritten to find an empty file in the link's place, unless it would follow links. The build fails only if that run still uses the link. Its files are dropped.

**Fix for comparisons.** The command runs in each order of the two sources. A test must pass each time. An edge must leave the same files each time. Between its runs, new ones are removed, and changed ones are put back from a copy in memory: up to 256 MiB of built files, and of the sources that it names.

**Cost.** Such a project configures twice. Such a command runs up to eight times in one step, and a later run of a test finds the files of earlier ones. A command that reads a link to `compile_commands.json` finds nothing, as in 0.8.

**Why the rest is open.** A step cannot get back an input that it has changed. So an edge that changes another file or removes a directory cannot run twice, nor can a generator that edits or renames a source, or whose command does not itself call CMake.
And two runs of an edge that varies prove nothing.

**Tests.** `TestTranslationWalksPastAnyLinkOutOfTheProject`, `TestTranslationTellsAWalkPastALinkFromItsUse`, `TestTranslatedEdgeHasAComparisonThatNeverRuns`,
`TestTranslatedEdgesSucceedOnlyIfEveryOrderOfTwoSourcesAgrees` and `TestTranslatedTestsPassOnlyInEveryOrderOfTwoSources`.
Also `TestOwnGeneratorWalksPastALinkOutOfTheProject` and `TestTranslatedEdgeThatCannotRunTwiceHasAComparisonThatNeverRuns`.
`TestGeneratorThatEditsASourceWalksPastALinkOutOfTheProject` is expected to fail.

A generator that is [tested under two orders](../translation-two-orders.md) is refused for the same reason, if a second run would change a source again. 0.9 built that. `TestTranslatedGeneratorRunsMakeAndAddsToASource` is expected to fail. A second mount of its inputs would mend it, as it did for edges, but only for new recipes.

A target that was made again on the disk has no mark, and is refused if the step makes it with other bytes, as after `autoreconf`. `TestTranslatedMakeKeepsATargetThatWasMadeAfterInit` is expected to fail.
