# Lists of steps were cut short, stale or too large

**How it showed.** `steps` gave 24 of 400 lines and exit 0. Under a reused key it gave a forgotten build's steps. Three large entries broke `trace --all` for everyone.

**Cause.** A query held every merged directory, ran out of memory, and took that failure for the build's own. Views were remembered by the build's id. Lines were batched by count alone.

**Fix.** A query drops merged directories as a build does. It returns an error unless it comes as far as the build did. Views and timings go by the index of the acceptance. Batches are bounded in bytes too, and searches and lists of builds carry no outputs or whole names.

**Wrong guess.** Dropping merges mended only the cold query. A warm one fetched all 400 directories at once, and so would a rebuild: see [limits by the recipe](limits-by-the-recipe.md).

**Tests.** `TestAListingIsWholeOrAnError`, `TestAFailedBuildIsNotListedAroundWhatItPassed`, `TestAReusedIDHasItsOwnView` and `TestALargeLineHasABatchOfItsOwn`.

**Cost.** A failed build whose recipe the cache has lost gives an error, where it gave a part of the list. A query may fetch a directory that it merged. Not measured.
