# A test demanded more of one copy than the cache promises

**How it showed.** `TestAReaderWithAnOldListNeverCallsABlobMissingWrongly` failed 9 of 161 runs under heavy load: the blob was called missing.

**Cause.** The test wrote its blob to one node. In all nine, that node was late, and the six others were intact and had said no twice. A reader may then stop, since a durable blob has two holders. No write is confirmed with one.

**Fix.** The test writes both copies, and demands what it did before. It passed 166 of 166 runs under the same load.
