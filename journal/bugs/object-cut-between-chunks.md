# An object that was cut between two chunks passed for a good copy

**How it showed.** In a test, the latest copy of a large blob lost its last chunk. Collection deleted the whole copy before it.

**Found by.** A tester of the store, by reading, before the release.

**Cause.** [Reading back](renewal-hands-rot-on.md) took the blob's size from the object's length, and checked only each chunk's checksum.

**Fix.** It also checks the SHA-256 of all the bytes.

**Test.** `TestAnObjectThatIsCutBetweenChunksIsNoGoodCopy`.

**Cost.** Hashing what is read back, and no request.
