# A restore took a disk's content for a node with a bucket

**How it showed.** A cluster was moved into a bucket as the manual said. `cluster restore` took the old directories, and the nodes then said to delete them. They held the only copies of pinned content.

**Found by.** A tester of the operator's tools.

**Cause.** A restore checked only the way out of a bucket, and the manual did not say that content stays behind.

**Fix.** The restore refuses such a directory before it changes anything. No message says to delete it.

**Cost.** None.

**Test.** `TestARestoreTakesNoBlobsForANodeWithABucket`.
