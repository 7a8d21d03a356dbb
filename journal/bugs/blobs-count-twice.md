# A blob that two nodes write to a bucket counts twice

**Found by** an audit of the tests. It is open.

**How it shows.** Two cache nodes each get the same 500 bytes from one user, as when one stands in for a slow one. That user has then stored 1,000.

**Cause, as read.** Each node counts what it has written, and their counts are added.

**A fix to try.** Count a blob only at the node whose write made the object.

**Test.** `TestABlobThatTwoNodesWriteToABucketCountsOnce` is marked.
