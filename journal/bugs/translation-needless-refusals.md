# A translation refuses a link or a comparison that does not matter

Fixed, but for a generator that cannot run twice, and for a generated source of unknown age. Comparisons are now [tested under two orders](../translation-two-orders.md), which ended the limits on edges that are told below. 0.8 built all of these.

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

## After the two orders

0.9 built these, and the two orders refused them.

| work | now |
| --- | --- |
| An edit after `quarry init`, under `stamp: in; cp in out; touch stamp` | It is built, by [the recorded order](../translation-recorded-order.md). |
| Meson runs make, and then `configure_file` copies its product. | It is built. A copy may change if its original is made again. |
| A generator runs make and patches a source. | It is built with a new recipe. If the project has a makefile, `quarry init` gives the generator the project twice, and the second copy has the originals. An older recipe is refused, and the failure names the line to add. |
| `autoreconf` after `quarry init`, where make's Automake writes other bytes | Open. Run `quarry init` again. |
| A script makes a dated, checked-in header only if that is older, and no makefile names it. | Open. The failure says to `touch` the header in the generator. |

For the patch, the generator could not hand its work to a second generator, since a generated recipe finds the sources only as its generator has left them.

The two open ones have one cause. The same bytes are right on one disk and outdated on another: after `autoreconf`, and after `autoreconf` and one more edit. Only the disk's times at each build could tell, and [engineers would then share no nested build](../translation-recorded-order.md#options).
`TestTranslatedMakeKeepsATargetThatWasMadeAfterInit` and `TestTranslatedScriptKeepsADatedFileThatIsUpToDate` are expected to fail.
