# The client remembered a digest from another disk

**How it showed.** Two commits' sources came as ext4 images with fixed times, mounted in turn at one place. The second build used the first commit's file.

**Cause.** The stat cache knew a file by device, inode, size and times. All of those can repeat on another disk.

**Fix.** A record now also has the mount's unique id, and the cache's file has the boot's id, since those ids start again at each boot. That file is version 2; one of version 1 counts as empty.
The file system's UUID would not do, because a reproducible image fixes that too. Nor would the older mount id, which the next mount takes again.

**Test.** `TestASourceOnAnotherDiskWithEqualTimesIsHashedAgain`.

**Cost.** Sources are hashed once more after each boot or mount, and in each new container. Before Linux 6.8, which has no unique id, they are hashed for every build. Not measured; [scanning](../scanning.md) has the price of hashing.
