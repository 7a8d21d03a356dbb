# Hits reported a rotten object that one cache node had found

**How it showed.** One node's background reading found rot, or all found it and one restarted. The next build was a hit, and its output could not be fetched. 0.8 has the second way too.

**Found by.** A tester of the core, with the record of a damaged bucket.

**Cause.** A suspicion was only in one node's memory. The others answered by the object's length, and one yes is enough.

**Fix.** The finder leaves a note under `suspects/`. Before it answers, a node has listed those within the last second, and reads back any object that has one.

**A wrong guess.** At first only wrong bytes left a note. But a server with checksums serves none, and breaks its answer off. A tester of the fix showed that on SeaweedFS. An unreadable object now leaves one too, up to 500.

**Rejected.** Deleting the object. Another node may be replacing it just then, or the reader's size may be wrong.

**Cost.** One listing a second for a busy node, and one in five for an idle one. Nodes of 0.8 pass over the notes.

**Tests.** `TestOneNodesFindingOfRotCountsAtAll` and `TestOneNodesFindingOfAnUnreadableObjectCountsAtAll`.
