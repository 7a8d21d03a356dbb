# Open: directories have another order on disk

**How it shows.** A step that runs `find` lists its own files in one order in memory, and in another once they have outgrown that. Both runs have one identity, so the builder's limit decides which is recorded.

**Found by.** An audit of the journal.

**Cause.** A tmpfs lists by the time of creation, and ext4 by a hash.

**Why it has no fix.** Without its index, ext4 lists the oldest first, reuses the gaps of removed names, and searches a large directory from its start. No file system of the kernel's on a disk has tmpfs's order. Putting the place in the identity would need it to be known before the run. So an author [vouches](../what-authors-vouch-for.md) that no output depends on the order, as on any two machines.

**An attempt.** Volumes were made without `dir_index`. After `touch a b c d; rm b; touch e`, memory listed `e d c a` and the disk `a e c d`. Creating 20,000 files in one directory took 16 s there, against 0.2 s in memory, on a loaded machine.

**Test.** `TestDirectoriesHaveOneOrderInMemoryAndOnDisk` is marked.
