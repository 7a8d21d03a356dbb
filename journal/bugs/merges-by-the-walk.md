# The bound on merges goes by the walk (partly open)

**How it showed.** A build had a long chain of large merges, and an input conflict elsewhere. Cold, it failed with `input_conflict`. With its steps cached, it failed with `limit_exceeded`.

**Found by.** The work on [limits that go by the recipe](limits-by-the-recipe.md), which left it open.

**Cause.** A chain is deferred, and so costs one merge. A conflict ended deferring for the whole build, and so did a layer, or flattening too much. What was walked after that was merged link by link, and counted against a limit of 2 GiB.

**Fix.** That limit is gone. Once a build has merged 2 GiB that it could have deferred, it defers again, and blames a conflict on the end of its chain. A merge that then cannot be flattened, as for a layer, has its inputs made, and those count against the 1 GiB.
`TestMergesCountWhateverWasWalkedBefore` fails without the fix.

**Cost.** Not measured.

**A bug of the fix,** which a tester of it found. At first the inputs of every merge with layers counted, in any order. That failed a build that the fifth version passed, so it was undone. `TestTheInputsOfAMergeWithLayersDoNotCount` shows it.

**Still open.** The end of a chain counts against the 1 GiB with all the listings that it makes. Deferred, those include the subdirectories that earlier links would have made. Link by link, they do not.
So a build whose merges make over 1 GiB of listings can still pass in one order and fail in another. `TestNestedMergesCountWhateverWasWalkedBefore` is marked as a known bug.

What a deferred link would make is known only by merging it, which is what deferring saves. Counting only the top listing would be the same in every order, but would bound nothing below it.

**Considered, and not tried.** Link by link, each merge could keep an outline of the listings that it made, so that a chain's end counts what it would have made deferred.
Those outlines can take as much memory as the listings, and builds that pass today would fail.
Or a build that meets the limit could start again link by link. That would pass the marked test, but past 2 GiB of links it must defer again, and the order decides which.
