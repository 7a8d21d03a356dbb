# Builds succeeded with an output that could not be fetched

**How it showed.** One object of a directory of 1,000 files was deleted from the bucket. `cat` found it missing, yet build after build succeeded, and `-o` failed.

**Cause.** Past 256 blobs, a scheduler does not ask again about what it has seen in the cache. It forgot that only when a node restarted or stopped being intact, and a gateway is always intact.

**Fix.** Each node counts the blobs that it finds bad or gone, and a scheduler forgets what it has seen whenever a probe shows a new count. `TestALossThatANodeFindsReachesTheScheduler` and `TestCollectionOnSeaweedFS` show the two halves.

**Cost.** A gateway cannot tell a lost blob from a collected one, so in a bucket every miss makes the schedulers verify again. Not measured. The news takes one probe, 200 ms, to arrive.
