# One flipped bit lost accepted builds

**How it showed.** A leader and one follower accepted five builds. A bit flipped in the follower's write-ahead log, its machine rebooted, and it reached only the third scheduler. The two elected a leader that lacked the builds.

**Cause.** Pebble takes a bad record near the end of its last log for a write that a crash cut short, and opens without the rest. The store's own tally finds only a hole in the middle.

**Fix.** The file `watermark`, in the store's directory, holds the number of batches that are durable. It is synced after Pebble's sync, and before anything is acknowledged. A store that opens with fewer, or without a sound watermark, is damaged.
A checkpoint carries one too. The store's version is 5, and an earlier store gets its watermark when it is opened.

Looking for valid records after a bad one would cost no sync, but would miss rot in the last record, and a log that was cut short or deleted.
Syncing both files at once would be quicker, but a loss of power between the two would put sound disks in doubt, perhaps all of them.

**The witness's file** needed no change. A new test flips each bit, cuts at each byte and clears each slot, and the witness is always in doubt or right.

**Tests.** `TestNoSyncedBatchIsLostUnnoticed` and `TestStormsOfRottingLogs`. With the check taken out, the storm loses a build at seed 18.

**Cost.** Two syncs in a row for each write of the log, where there was one. They [now overlap](../one-wait-a-commit.md). To stay under a cloud disk's 1,000 syncs a second, a busy leader [gathers its facts](../gathering-facts.md).
The watermark relies on a disk writing a sector whole. If one tears it, the store is fetched again.
