# An image of an unused permit founds a second ledger

**How it showed.** In a simulation, the operator's disk is rolled back to before the founding, and every scheduler and witness starts on an empty directory. An empty ledger is founded with no overrule.

**Found by.** A review of the limits in the manual and the journal.

**Cause.** An image of a whole disk keeps a file's inode and time of birth, so nothing tells this from a first start.

**Fix.** A permit from `cluster init` now founds nothing once it is a week old. So an image can do this only to a cluster in its first week.

**Cost.** A cluster that first starts over a week after `init` needs `cluster overrule --force`, and the command says so.

**What has no fix.** Within that week, every disk, and every process in reach, holds the same as at a first start, which must found. Disks that return with the first ledger keep it, and raise the alarm.
Binding the permit to one boot would refuse a first start after any reboot, and miss an image that has the memory too.

**Tests.** `TestAPermitFromAnOldImageFoundsNothing`. `TestAnImageOfAPermitFoundsNoSecondLedger` is marked as a limit.
