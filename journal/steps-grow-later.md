# `steps` of a build that was cut short can gain lines later (open)

**How it shows.** A hit's output has been collected, and is a recipe, or a directory that is selected from. A build that needs it is cancelled, or fails on something else. `steps` lists that hit and nothing behind it.
Once another build has made the output again, `steps` of the first lists the steps behind it too.

**Found by.** A tester of [a related fix](listed-but-not-kept.md).

**Cause.** No list is stored. A query evaluates the build as far as the cache allows at that time, and nothing records where the build stopped.

**Not yet tried.** Refusing the list while such a blob is missing would hide the steps of every build that failed for that very blob. Recording the missing blobs with the build's end needs its evaluator, which a cancel does not wait for.

**Test.** `TestACancelledBuildListsTheSameOnceACollectedDirectoryIsBack`, marked as a known bug.
