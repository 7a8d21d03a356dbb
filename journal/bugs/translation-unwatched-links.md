# Two uses of a link out of the project go unseen

Open.

**Found by.** A reading of [the fix for such links](translation-links-out.md).

**How it shows.** `__has_include("sdk/a.h")` finds nothing behind the link `sdk`. In a CMake recipe from 0.8's `quarry init`, a glob finds no sources behind such a link.
The program is built without them, and recorded.

**Cause.** A compile runs with no wrapper that could watch links. The older recipe runs CMake before any of Quarry's code, and only its `tests` are refused.
To refuse more would fail every such project that has an unused link.

**Tests.** `TestTranslatedCompileProbesALinkOutOfTheProject` and `TestEarlierRecipeGlobsBehindALinkOutOfTheProject`, expected to fail.
To avoid both, add the link's target to the generator's inputs.
