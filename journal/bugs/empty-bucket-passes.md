# An empty or wrong bucket passed for the right one

**How it showed.** A bucket that had lost its objects showed as sound, and every blob as missing. A node with [the wrong bucket](wrong-bucket-unnoticed.md) served until it met a right peer, and for good if the name was the same.

**Found by.** An audit of the journal and the manual's limits, by reading.

**Cause.** A node wrote `format` again whenever it was absent, and knew a bucket only by its name.

**Fix.** Each node writes an *anchor*, an empty object with a random name, and notes that in its directory. Without it the node does not start, gives no miss, confirms no write and collects nothing.
A node with no note serves only once it has found a peer's anchor. One peer will do if that is sure of its bucket, or if the node is new to the ledger. Otherwise it takes all.

**Tests.** `TestAnEmptyBucketDoesNotPassForTheClusters` and `TestWipedNodesThatAreWrongAlikeServeNothing`.

**Cost.** A `GET` for each batch of writes or misses, and one every 2 s. The file `witness/bucket.json`, of version 1, and the folder `anchors/`. Release 0.8 reads neither.

**Rejected.** An identity in `format`: 0.8 overwrites that, and nodes that start together would race for it.

If no node has a note, [the ledger has the anchors](empty-bucket-beside-empty-nodes.md).

**Limit.** A peer of 0.8 is compared by name only.
