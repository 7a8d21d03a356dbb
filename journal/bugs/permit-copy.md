# A copy of the permit founded a second ledger

**How it showed.** The operator's directory was copied before the founding, and put back later. The nodes then started before their volumes were mounted, and the next `quarry status` founded a second ledger.

**Cause.** Spending [the permit](single-permit.md) removes one file, and a copy of that file was as good.

**Fix.** `cluster init` writes the file's own inode and time of birth into it, as a node does with its provenance. A command that finds a copy says so, and offers nothing. It removes the copy once the cluster has a ledger.
The permit of `quarry up` is not pinned, since a copy of that directory has all the cluster's disks too.

**Test.** `TestClusterIsFoundedOnlyOnce` puts the copy back.

**Cost.** A directory that is copied, or moved to another file system, before its cluster has ever run takes `quarry cluster overrule --force` once.

**Limit.** An image of the operator's whole disk shows no sign, and nor does a copy of a permit that was written on a file system without times of birth.
