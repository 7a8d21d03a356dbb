# A clock that was set back had outputs collected

**How it showed.** The cache was a bucket, and the leader's clock was set back by an hour. One retention time later, a build with a merged output succeeded, and seconds afterwards `cat` could not find that.

**Found by.** A tester of operations.

**Cause.** [The fix for a new key](new-key-leans-on-old-folders.md) compared a build's time of acceptance with the start of the process, so every new build counted as another cluster's.
Such builds began no epoch for a new period. Merges are stored once in each epoch, so theirs were never stamped again.

**Fix.** A build is older than the process if the first leader that the process met already had it, which goes by ledger indexes. And such a build begins an epoch for a new period, as any other does. Either would end the loss.

**Tests.** `TestABuildOnABucketThatIsOlderThanTheProcessIsEvaluatedLikeARestoredOne` and `TestEachPeriodBeginsAnEpochForRestoredBuildsToo`.

**Cost.** Builds that were accepted between a scheduler's start and its first contact with a leader now count as older too, and stamp their files once more there. Not measured.
