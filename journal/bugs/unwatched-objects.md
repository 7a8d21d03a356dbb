# Only a reader found a lost object or file

**How it showed.** A build of over 256 outputs went on reporting a blob whose object was deleted or rotten. On a disk, a start noticed a lost large file only among the newest blobs.

**Found by.** An audit of the journal and the manual's limits, by reading.

**Cause.** A build trusts a recent stamp until some node counts a loss, and nothing looked at a bucket. A disk's scrub takes days.

**Fix.** A node lists, and reads back, the objects of the last two periods that it has vouched for, or [has seen listed](restart-ends-the-watch.md). It counts a loss, and restores the object from another folder if it can. A disk's large files are compared with its index before the node is synced, and again and again after that.

**Tests.** `TestLostObjectsAreFoundWithoutAReader` and `TestALostFileIsFoundWithoutAReader`.

**Cost.** For each node and second, at most a page of a listing, 20 readings and 10 MB, and as much as that in a busy cluster. On a disk, a walk of the index at each start, and a hundredth of the time afterwards.

**Limit.** A pass over 100,000 small objects finds a deletion within two minutes, and rot within about an hour and a half. A node watches the last million objects at most.
