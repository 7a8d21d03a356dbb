# A builder kept every image that it had run in memory

**Found by** a tester of the limits.

**How it showed.** 1.7 GiB after 800 images of 20,000 files.

**Cause.** The kernel keeps a root's entries for ever, and each directory's inode held its tree.

**Fix.** Those inodes hold no tree, and find it through the run that holds the root. Telling the kernel would not have been enough, since an idle cell keeps its root mounted. It is still told to forget all but 16 idle roots, which frees the inodes.
`TestTreesOfIdleRootsAreLetGo` and `TestTheKernelForgetsOldRootsAndCanFindThemAgain` show it.

**Cost.** An image that returns after 16 others is looked up anew.
