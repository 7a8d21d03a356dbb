# A start on a full disk forgot confirmed stamps

**How it showed.** Three nodes filled up and restarted, on a file system where even a write in place needs room. Collection then deleted blobs that were stamped in the present period.

**Cause.** A start writes the end of each pack again, since it may be only in the page cache. If that failed, it dropped the end's blobs, and every stamp of the whole pack.

**Fix.** Those records stay in the index, for readers and against collection. Their blobs get no receipt until they have been copied to a new pack. `TestAStartOnAFullDiskForgetsNothingThatWasConfirmed` shows it.

**Cost.** None in a sound start.
