# Limits depended on what was cached

**How it showed.** A build succeeded, and then failed with `limit_exceeded` when it was repeated, or after a failover. Another passed or failed by the order of the walk.

**Cause.** The limit of memory went by what the evaluation held. A cold build rests between generators, and a build of hits holds all its recipes at once. The limit on content counted the merges that were made, and one merge that a step needed made the graph defer no more.

**Fix.** Memory is judged by the recipes: their bytes, and 500 more for each step and output. What is held only decides evictions. Directories are fetched in parts and let go once they have served.
A merge that any walk might defer counts only when something other than a merge takes it, and one such need no longer ends deferring.

**What failed.** I first left out every merge that only merges take. `TestDirectoryBombsFailAlone` then took eight times the work.

**Tests.** `TestTheLimitOfMemoryGoesByTheRecipes`, `TestHitsThatOpenManyDirectoriesDoSoInParts` and `TestAChainOfMergesIsDeferredWhateverElseIsNot`.

**Cost.** On a scheduler with little memory, a build with many large recipes that passed only when cold now always fails. With the default of 12 GiB the other limits come first. A remembered merge now has its mounts listed. Not measured.

**Left.** [The bound on merges](merges-by-the-walk.md) is partly open. [That on directories held at once](directories-at-once.md) and [nesting](nesting-by-first-route.md) were mended later.
