# A builder keeps every image that it has run in memory

**Open.** Found by a tester of the limits.

**How it shows.** 1.7 GiB after 800 images of 20,000 files. `TestTreesOfIdleRootsAreLetGo` shows it.

**Cause.** The kernel is never told that a root's entry is gone, so its inode keeps the tree.

**To try.** Keep a bounded list of idle roots, and notify the kernel of those that leave it. No fix was tried.
