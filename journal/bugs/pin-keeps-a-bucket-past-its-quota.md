# A pin kept a bucket past its quota

**How it showed.** With any pin, a bucket past its quota freed nothing.

**Found by.** A tester of the cache.

**Cause.** A stamp in a bucket is a copy. Collection waited for the pin's renewal, which waited for room.

**Fix.** Once only pins hold the horizon back, the leader rehearses their renewals, and streams the digests that those would stamp to one cache node. That collects as if there were no pins, but spares each such blob, unless it has read back a later copy. A pin whose blobs cannot be named keeps its folders.
From protocol 9 on, the ledger refuses a new pin whose stamps are older than the builds' horizon, so none comes in behind such a collection.

**A gap.** A tester of the fix found that the rehearsal still stored a build's first listing, for which there is no room: `TestThePinOfAnUnlistedBuildIsNamedWithoutRoom`.

**Cost.** Only while renewals fail: once a period, the leader reads those pins' lists, and one node holds their digests in memory.

**Tests.** `TestABucketPastItsQuotaIsCollectedAroundItsPins`, on a real server. `TestAPinStopsNoCollectionInABucketPastItsQuota` asked for the ledger's horizon to move, which would delete the pinned blobs. It now checks what is spared.
