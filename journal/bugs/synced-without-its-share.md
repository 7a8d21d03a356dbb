# A returning cache node was synced without its share

**How it showed.** After a long pause or an `undrain`, `status` showed a node as synced with 1 MiB of 140. And a node whose writes all failed had no `problem`.

**Found by.** A tester of the store.

**Cause.** A new list counted as read for its first 5 s. Nothing showed the node's word that its writes fail, and a lack of descriptors did not count as such.

**Fix.** A node is synced only once it has read the logs under its present list. A page that came late counts from when it was asked for. `status` does not take the word of a node that has older shares, or is marked absent, and it shows failing writes.

**Tests.** `TestANodeIsNotSyncedUntilItHasTakenItsNewShare`, `TestPagesFromBeforeAPauseMakeNoNodeSynced` and `TestStatusTellsOfACacheNodeWhoseWritesFail`.

**Cost.** Every cache node is briefly not synced after each change of them.
