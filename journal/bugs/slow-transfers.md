# A slow transfer was taken for a dead one

**How it showed.** `-o` at 10 Mbit/s exited with 69. A wiped node behind 50 Mbit/s took in 1,431 MB of a 128 MB cache, and never synced. Sixteen slow uploaders failed another user's build. So did a sound bucket, with 4,000 look-ups or one long copy.

**Cause.** Only a whole answer counted as progress, and a timeout threw away all that had crossed the link. Repair's listings and censuses, and referred reads, had plain deadlines.

**Fix.** A call is given up only for a lull. An unanswered call is on the link, where the kernel sees bytes move, or with the node. So a connection with a call older than 0.5 s opens a *pulse*, in which the node says how long it has got no further with any of that connection's calls. Each answer and byte from a bucket is progress, and so is waiting for a slot whose holders move. A connection's second and later streams share half of the slots. A bucket copies 128 MiB in one request.

A request that fails over and over must still end. So a repeat counts as progress only once it has lasted twice as long as any before it.

`TestNoTimeoutEndsATransferThatMoves` has each kind of transfer, with one piece that outlasts the patience. The other tests are beside it, and in `bucket/slow_test.go`.

**Measured**, once each on a busy machine: that wiped node synced in under 28 s, where the link needs 22. A builder behind 1 Mbit/s fetched 8 MiB, ran its step once, and stored 2 MB.

**Cost.** A node notes each call in a map, and a slow connection carries four small messages a second. Between 5 and 31 clients with many large files now get fewer than 64 streams from a node. A paused peer holds up a census for 2 s, not 1. None of this is measured.

**Rejected.** Counting the connection's bytes alone: other calls' traffic would keep a call to a stuck disk alive for ever.

**Later.** This missed [deep queues](pulse-behind-a-queue.md) and [small writes](crowded-transit.md), and caused [an endless call](endless-refusals.md) and [unsynced peers](slow-peer.md).
