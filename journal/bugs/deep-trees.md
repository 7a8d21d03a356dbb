# Endless nesting filled a builder's disk for good

**How it showed.** A step made one directory inside another until the disk was full. Its limit never saw the tree, and the builder could not remove it, even after a restart.

**Cause.** Measuring, unlocking and `os.RemoveAll` each held a descriptor for every level.

**Fix.** All three share one walk that holds a single directory, and climbs back through `..`. It stops if that is not the directory that it came from.

**Test.** `TestATreeDeeperThanTheDescriptorsIsMeasuredAndRemoved` fails without the fix.

**Cost.** One more `open` for each directory and one `stat` for each removed file. Not measured.
