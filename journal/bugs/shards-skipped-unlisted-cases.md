# No shard ran a case that was not listed

**Found by.** A tester of the fix for [shards that reached a test's children](shards-reached-children.md).

**How it showed.** A `main` registered some cases only when it was not asked for a list. One of them failed, and `--shards 2` passed.

**Cause.** Each shard's filter named its own cases. The guess was that a program lists all that it runs.

**Fix.** The first shard's filter names the others' cases, and leaves those out. So every case is in some shard.

**Test.** `TestTheFirstShardRunsTheCasesThatAreNotListed`. The tests' stand-in for GoogleTest has learnt such filters.

**Cost.** The first shard has all unlisted cases. If the test sets `GTEST_FILTER`, that shard's second listing differs, and it runs the whole test.
A tester measured that: four shards took 16, 4, 4 and 4 s, where 0.10 took 4 s each. It is open. The others' cases could be added to the negative part of that filter.
