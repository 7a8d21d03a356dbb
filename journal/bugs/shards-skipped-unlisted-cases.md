# No shard ran a case that was not listed

**Found by.** A tester of the fix for [shards that reached a test's children](shards-reached-children.md).

**How it showed.** A `main` registered some cases only when it was not asked for a list. One of them failed, and `--shards 2` passed.

**Cause.** Each shard's filter named its own cases. The guess was that a program lists all that it runs.

**Fix.** The first shard's filter names the others' cases, and leaves those out. So every case is in some shard.

**Test.** `TestTheFirstShardRunsTheCasesThatAreNotListed`. The tests' stand-in for GoogleTest has learnt such filters.

**Cost.** The first shard has all unlisted cases.

**What that broke.** If the test set `GTEST_FILTER`, that shard's flag replaced it. Its second listing differed, and it ran the whole test: a tester measured 16, 4, 4 and 4 s for four shards, where 0.10 took 4 s each. The others' cases now join the negative part of the test's own filter, at no cost. `TestTheFirstShardKeepsTheTestsOwnFilter` shows it. A filter that `main` sets for itself is still unknown to that shard.
