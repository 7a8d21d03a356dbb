# `quarry ninja` remembered digests that `quarry build` would not

**How it showed.** A build kept a stale output after another image with fixed times was mounted in the place of an SDK, and after a source was written through a mapping that had been open during an earlier build.

**Found by.** A tester of the clients.

**Cause.** `quarry ninja` has a memory of digests of its own, which went by inode, size and times alone. [The other one](digests-across-disks.md) had been mended.

**Fix.** It saves a file's digest, or a directory's absent names, on the same terms: for one boot and one mount, on ext4, XFS, Btrfs or F2FS, and only if a lease shows that nobody has the file open for writing.
Within one build it still goes by the stat. A write that this misses shows in the next build, which hashes the file again.

**Tests.** `TestAWriteThroughAMappingIsSeen` and `TestADigestHoldsForOneMountAndBoot`.

**Cost.** Every build hashes all that its edges read and wrote on other file systems, such as overlayfs, tmpfs and NFS, and before Linux 6.8. So it does with other users' files, such as the compiler, since only the owner gets a lease.
Not measured; [scanning](../scanning.md) has the price of hashing.
