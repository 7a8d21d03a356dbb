# An image of an unused permit founds a second ledger

**How it showed.** In a simulation, the operator's disk is rolled back to before the founding, and every scheduler and witness starts on an empty directory. An empty ledger is founded with no overrule.

**Found by.** A review of the limits in the manual and the journal.

**Cause.** An image of a whole disk keeps a file's inode and time of birth, so nothing tells this from a first start.

**Fix.** A permit from `cluster init` now founds nothing once it is a week old. So an image can do this only to a cluster in its first week.

**Cost.** A cluster that first starts over a week after `init` needs `cluster overrule --force`, and the command says so.

**What has no fix.** Within that week, every disk, and every process in reach, holds the same as at a first start, which must found. Disks that return with the first ledger keep it, and raise the alarm.
Binding the permit to one boot would refuse a first start after any reboot, and miss an image that has the memory too.

**What the second ledger may do.** It never replaces a first one that has builds. But it did collect that one's content, which nobody had tried. A cache node that came back on its real disk obeyed the second ledger's horizon, and a retention time later a pinned output was gone from the bucket.
A leader's probe now has its ledger's identity, and a cache node notes those that it has served. It takes no horizon from a further ledger that a permit has founded, sheds no copy meanwhile, and `status` says so. A ledger that an overrule or a restore began does take the content over. The identity is the first term, whose era tells the two apart, so no new fact was needed.
Nodes on empty directories spare the first ledger's folders in a bucket, since its claims are not theirs.

| option | why not |
| --- | --- |
| Delete the permit, and found only by a command | The manual's set-up would no longer start. |
| Have the node refuse the other ledger altogether | A node that had served only the second ledger would stay out when the first came back. Now it serves, and only keeps too much. |
| Put the identity into `owner.json` | Release 0.9 would take the file for damaged after a step back. |

**Tests.** `TestASecondLedgerNeitherReplacesTheFirstNorCollectsItsContent`, on real nodes with disks and with a bucket. `TestAPermitFromAnOldImageFoundsNothing`. `TestAnImageOfAPermitFoundsNoSecondLedger` is marked as a limit.
