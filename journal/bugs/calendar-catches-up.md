# A new ledger and old content disagreed about the period

**How it showed.** After an overrule or a restore, nothing was collected until the new ledger was as old as the last. And a cluster restored on a bucket lost an output that it had just reported, when the old cluster collected its own folders.

**Cause.** Cache nodes go on stamping with the latest period that they know, while the ledger counted from an earlier one. And nothing is stamped in period 0, so a young restored cluster took the old one's copies for its own.

**Fix.** A probe's answer has the node's period, and the leader skips the calendar to it before it lets that node give receipts. Builds are forgotten by age, so skipping shortens nothing. A gateway starts at its cluster's latest folder, or past those of the others if it has none. It also copies a blob that it is asked about and finds only in another cluster's folder, for the builds that were unfinished at the backup. `TestTheCalendarCatchesUpWithTheCacheBeforeANodeGivesReceipts` and `TestCollectionOnSeaweedFS` show it.

**Later.** That kept such a build's outputs, but not [the files in between](restored-intermediates.md).

**Cost.** One listing at a gateway's start.

**Rejected.** Stamping in period 0 too: every new cluster would pay for a restored one.
