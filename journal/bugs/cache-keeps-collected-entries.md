# A cache node kept the entries of collected blobs in memory

**How it showed.** A node that held 23 MiB gained 33 MiB of heap in an hour.

**Found by.** [The soak](../soak.md).

**Cause.** The last 524,288 entries of the index stayed in memory, whether or not their blobs lived. This was first taken for a late levelling off.

**Fix.** A checkpoint also lets go of all before the first living entry.

**Cost.** None.

**Test.** `TestEntriesOfCollectedBlobsLeaveMemory`.
