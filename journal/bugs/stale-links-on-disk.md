# On disk, a hard link gave `ESTALE` once its first name was gone

**How it showed.** A step had a workspace or large inputs, and had outgrown its memory. A second `cargo build` in it failed with "Stale file handle", and so did `rm` of a local git clone. `ln f g; cat g; rm f; cat g >out || true` gave an empty result.

**Found by.** A developer of builders, who ran git, tar, rsync, cargo, make, three linkers and SQLite in memory and on a [volume](../volumes.md).

**Cause.** An overlay holds a file by the first name that it met, and has the file system below confirm that name at each use of any other. FUSE does so by a lookup, which fails once the name is removed. A tmpfs and ext4 are never asked.

**Fix.** The server cannot tell that question from a real lookup, so no answer is right for both. Under an overlay it ends at a lookup of a removed name whose file still has others (`volume/ghosts.go`). The step runs again with its inputs copied, and no overlay.

**Tests.** `TestAFileOnDiskOutlivesItsFirstName` fails without the fix. `TestOrdinaryTruncationsAndLinksOnDiskTakeOneRun` guards the cost.

**Cost.** Another run, and a copy of all inputs, also where the lookup was a real one. A workspace step is then unobserved, and depends on all its inputs, since among copies it can rename a directory.
