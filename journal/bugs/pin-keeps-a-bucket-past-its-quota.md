# A pin keeps a bucket past its quota

**How it showed.** With any pin, a bucket past its quota freed nothing.

**Found by.** A tester of the cache.

**Cause.** A stamp in a bucket is a copy. Collection waits for the pin's renewal, which waits for room.

**Fix.** None yet. `pins` and `status` name the pin, and nothing is lost. Raise the quota until it is renewed. Collection would have to delete, from old folders, all that no pin's list names.

**Test.** `TestAPinStopsNoCollectionInABucketPastItsQuota`, which is expected to fail. A store that refuses stamps stands for the bucket.
