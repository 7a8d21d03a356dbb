# After a change of key, a build's files stayed in the old key's folders

**How it showed.** A build on a bucket was unfinished while the signing key was changed. The old folders were deleted one retention time later, as the manual says. The build had ended later, so it was still kept, and the outputs of its first steps were gone.

**Found by.** A tester of operations.

**Cause.** A new key is a new cluster to the bucket, as a restore is. But only a restore [marked the unfinished builds](restored-intermediates.md), so these trusted the old key's receipts.

**Fix.** A new key takes a restart. So a scheduler treats each build that is older than the first leader that its process met like a restored one, unless a cache node has said that it has no bucket.

**Tests.** `TestANewSigningKeyCopiesWhatAnUnfinishedBuildHadMade` in `test/e2e`, `TestTheCacheMayBeABucketUntilANodeDeniesIt` and `TestABuildOnABucketThatIsOlderThanTheProcessIsEvaluatedLikeARestoredOne`.

**Cost.** On a bucket, or before any cache node has answered, a build that outlasts a scheduler's restart stamps each step's files once more. Not measured.
At first it went by the clock, which [could lose outputs](clock-set-back-collected-outputs.md).

**Rejected.** Noting the key in each build's record, which would change the store.
