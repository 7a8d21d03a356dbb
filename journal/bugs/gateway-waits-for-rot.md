# A gateway waited for a rotten object, and held up other callers

**How it showed.** One output rotted on SeaweedFS. Bazel failed with "unavailable" each time, and never ran the action again. A few such look-ups stalled unrelated actions.

**Found by.** A tester of the store, before the release.

**Cause.** SeaweedFS shows rot as it shows [an outage](outage-taken-for-loss.md). A gateway waited for an unreadable blob as for a silent node, inside the few rounds that all its callers share.

**Fix.** Where the answer has a blob made or sent again, unreadable counts as missing. So it does in shared reads, after which a client's download asks by itself, and still hears "unavailable".

**Tests.** `TestAnActionRunsAgainIfTheBucketCannotReadItsResult` and `TestReadersOfAnUnreadableBlobHoldUpNoOthers`.

**Cost.** A download of a small missing blob asks twice. During an outage inside the bucket, actions run again.
