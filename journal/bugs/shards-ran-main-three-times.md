# A shard found what its listing had left

**Found by.** A tester of the fix for [shards that reached a test's children](shards-reached-children.md).

**How it showed.** A GoogleTest `main` made a scratch directory, and failed if that existed. It passed under CTest, and each of its shards failed.

**Cause.** The launcher listed the cases twice and then ran them, all in one tree. The guess was that a listing changes nothing, but it runs `main`.

**Fix.** The launcher surveys the files around its listings, and saves their answer. If any has changed, it stops. The step undoes that run, as it does for [the sources' times](../translation-two-orders.md), and starts the test's tool again. The launcher then only runs the cases.

To list in a run of its own each time would have run every fixture twice. To remove only the new files would not have brought back a changed one.

**Tests.** `TestAShardFindsNoTraceOfItsListing`, and `TestAProgramWhoseListingWritesAFileIsStillSplit` for what must stay.

**Cost.** Each shard surveys its tree twice more, which was not measured. If a listing changes files, the test's fixtures run twice, and its log shows a failure before the run that counts. A program whose second listing fails runs whole in each shard. Listings that change no file still count towards the test's `TIMEOUT`, and only files are undone.
