# A test demanded more of one copy than the cache promises

**How it showed.** `TestAReaderWithAnOldListNeverCallsABlobMissingWrongly` failed 9 of 161 runs under heavy load: the blob was called missing.

**Cause.** The test wrote its blob to one node. In all nine, that node was late, and the six others were intact and had said no twice. A reader may then stop, since a durable blob has two holders. No write is confirmed with one.

**Fix.** The test writes both copies, and demands what it did before. It passed 166 of 166 runs under the same load.

**Second reading.** The test was wrong, and the rule is not new: at 7e6c6bb the old test failed 11 of 230 runs under load. With a holder stopped, both versions call one copy missing and find two. The new test passed 206 of 206 runs, and fails if a reader does not ask again with the new list.
