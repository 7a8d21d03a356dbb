# Restarted cache nodes watched none of the bucket's objects

**How it showed.** After the cache nodes had restarted, an output rotted or was deleted. Hits went on reporting it, for the rest of the period.

**Found by.** A tester of the store, before the release.

**Cause.** A node [watched](unwatched-objects.md) only what it had written or read back. A hit on an output with a recent stamp makes it do neither.

**Fix.** A node lists the last two periods after its start. It watches all that it sees in a listing, or tells anyone of.

**Test.** `TestARestartedNodeWatchesWhatWasStoredBefore`.

**Cost.** Two listings at a start. Every node now watches up to half a million of the other nodes' objects, at the same rate.
