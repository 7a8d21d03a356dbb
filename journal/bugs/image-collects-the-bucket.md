# An image of a stopped cluster collected its original's objects

**How it showed.** Images of all of a cluster's disks were started on its bucket, while it was stopped. They deleted what they no longer needed, though the original had pinned it.

**Found by.** The author of [claims](copies-collect-each-other.md), by reading.

**Cause.** An image has the bytes and inodes of its original. So its cache nodes took the original's claims for their own, and deleted them.

**A wrong guess.** This was listed as having no fix, since an original whose disks were attached elsewhere looks the same, and must collect. But it need not collect its old folders: a cluster whose directories were moved already keeps them until an operator deletes its claims.

**Fix.** A node's note of its bucket, now of version 2, has signs of its machine: the machine id, the firmware's UUID, and the permanent addresses of its network cards. If one differs, the node forgets the claims that it knew, as a copy does. It no longer takes the ledger's word for its last claim either, since the ledger may be an image too.
A node that has moved alone loses nothing, because its peers delete its last claim.

**Rejected.** Host names and IP addresses. A container gets new ones at each start, and every full stop would then leave folders behind.

**Tests.** `TestAnImageOfAStoppedClusterCollectsNothingOfItsOriginals` and `TestWhichMachinesDiffer`. The first used to restart the same cluster on the same machine, which no right program could pass. It now gives the cache nodes another machine id.

**Cost.** If all cache nodes change machines at one stop, the folders of that moment stay until an operator deletes the claims that the logs name. Release 0.10 takes the new note for a damaged one, so a node that goes back to it forgets its claims too.

**An empty directory had no note to compare,** and took the ledger's word for its last claim. So a claim now has its node's signs too. A node reads the claim that the ledger names, and deletes it only if no sign differs. It collects nothing until it has read it.
The directory's path, without links, is a further sign, for a snapshot that is mounted beside its original.

That costs one read after a wipe. If all cache nodes change their paths at one stop, or lose their directories together with their machines, their last claims stay until an operator deletes them.
`TestAnImageWithEmptyCacheDirectoriesCollectsNothingOfItsOriginals` shows it, and `TestNoClaimOutlastsTheLossOfAllCacheDirectories` holds the other side.

**Limit.** An image on the same machine and at the same path has all that the restarted original has, and that must collect. So it has no test. An image from before a node's first start with this release [has no signs to compare](image-of-the-last-release.md).
