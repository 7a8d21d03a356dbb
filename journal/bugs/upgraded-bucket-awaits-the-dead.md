# After an upgrade, a bucket's nodes waited for a dead peer

**How it showed.** A cluster of 0.8 was started with the new program, but for one cache node. The other two served nothing.

**Found by.** A tester of the store, before the release.

**Cause.** Release 0.8 left no note of an [anchor](empty-bucket-passes.md). So its nodes counted as wiped together, and needed the word of all peers.

**Fix.** A directory that has an owner but no sound note has served a bucket before. Its node asks all peers once. If none disagrees, one peer's word will do, and so will a folder of its cluster in the bucket.

**Test.** `TestAnUpgradedCacheNodeServesItsBucketBesideDeadPeers`.

**Cost.** The field `veteran` in `witness/bucket.json`, until the node is sure.
