# An image of an unused permit founds a second ledger

**How it showed.** In a simulation, the operator's disk is rolled back to before the founding, and every scheduler and witness starts on an empty directory. An empty ledger is founded with no overrule.

**Found by.** A review of the limits in the manual and the journal.

**Cause.** An image of a whole disk keeps a file's inode and time of birth, so nothing tells this from a first start.

**Open.** No node in reach has any record of the first ledger, so we know of no fix. Disks that return with that ledger keep it, and raise the alarm.

**Test.** `TestAnImageOfAPermitFoundsNoSecondLedger`, which is marked.
