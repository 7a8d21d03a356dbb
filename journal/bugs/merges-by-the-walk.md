# The bound on merges went by the walk

**How it showed.** A build had a long chain of large merges, and an input conflict elsewhere. Cold, it failed with `input_conflict`. With its steps cached, it failed with `limit_exceeded`.

**Found by.** The work on [limits that go by the recipe](limits-by-the-recipe.md), which left it open.

**Cause.** A chain is deferred, and so costs one merge. A conflict ended deferring for the whole build, and so did a layer, or flattening too much. What was walked after that was merged link by link, and counted against a limit of 2 GiB.

**Fix.** That limit is gone. Once a build has merged 2 GiB that it could have deferred, it defers again, and blames a conflict on the end of its chain. A merge that then cannot be flattened, as for a layer, has its inputs made, and those count against the 1 GiB.
`TestMergesCountWhateverWasWalkedBefore` fails without the fix.

**Cost.** Not measured.

**A bug of the fix,** which a tester of it found. At first the inputs of every merge with layers counted, in any order. That failed a build that the fifth version passed, so it was undone. `TestTheInputsOfAMergeWithLayersDoNotCount` shows it.

**Nested chains.** Deferred, the end of a chain also makes the subdirectories that earlier links would have made, and those counted. Link by link they did not. So 100 chains of five nested links counted 1.4 GB or 0.3 GB, by the order of the walk.

**Fix.** A graph that meets the limit after it has flattened a chain starts again, link by link, once. That count is the lowest of any walk, and depends on the recipe alone.
So a build within the manual's limit passes in every order, and one whose own listings are past it fails in every order. `TestNestedMergesCountWhateverWasWalkedBefore` now demands that both orders pass.

**Cost.** Only for a build that would have failed: one more walk, and up to 3 GiB more of listings before it ends.

**Limit.** Past 2 GiB of links the graph must defer again, and then their subdirectories count. Such a build is beyond what the manual promises, and the order can decide whether it passes all the same.

**Rejected.** Making the higher count the rule, by an outline of the listings that each link made: the outlines can take as much memory as the listings, and builds that pass today would fail.
Counting only the top listing: it bounds nothing below that.
