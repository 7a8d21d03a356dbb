# Two uses of a link out of the project went unseen

Fixed.

**Found by.** A reading of [the fix for such links](translation-links-out.md).

**How it showed.** `__has_include("sdk/a.h")` found nothing behind the link `sdk`. In a CMake recipe from 0.8's `quarry init`, a glob found no sources behind such a link.
The program was built without them, and recorded.

**Cause.** A compile ran with no wrapper that could watch links. The older recipe runs CMake before any of Quarry's code.

**Fix.** The step `|links` comes before all edges, and lists such links. If there is one, compiles and links run under their wrapper, which watches it. The guess at their search paths is deleted.
If the generator did not watch, that step runs its call of CMake again, from a fresh directory, and watches. A generator that neither watches nor begins with CMake is refused if there is such a link.

The generator could not keep the list: it stays a hit when a link is added that it does not look at.

**Cost.** That step runs after a file is added or removed, so `TestTranslationRunsOnlyWhatAnEditReaches` expects it in two of its rows. With such a link, each compile starts the `quarry` program, and 0.8's recipe configures twice.
Earlier compiles are no hits, since their wrapper has one more condition.

**Tests.** `TestTranslatedCompileProbesALinkOutOfTheProject`, `TestEarlierRecipeGlobsBehindALinkOutOfTheProject`, and those of `translation_links_test.go`.
