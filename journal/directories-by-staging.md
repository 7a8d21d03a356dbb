# Directories looked different for one identity

**How it showed.** [The inputs choose](builders-past.md) between copies and an overlay, but there were two exceptions. A builder whose disk was mounted `noatime` gave every step an overlay. And a step ran again under one if a copy had changed while another program listed its directory.
Under an overlay a directory has one link and another size, and renaming one of the inputs' fails with `EXDEV`. So a `du` could change a result, or fail a sound step.

**Found by.** A review of the fix for the builder's past.

**Fix.** On a `noatime` disk an inotify watch tells of visits, and steps get copies as elsewhere. A run under an overlay now only confirms the doubted one: it counts if both gave the same outputs, or both failed.
Otherwise the step gets copies a third time. If that run is doubted too, a second run under an overlay counts if it differs from the first, since such a step has no one result. If they agree, the builder hands the step back.

**Tests.** `TestAVisitorChangesNoOutcome`, `TestAStepThatNeverRepeatsSucceedsDespiteSteadyVisits` and `TestADiskWithoutAccessTimesShowsStepsTheSame`.

**Cost.** A step whose copy was damaged runs three times, not two. One that changes its inputs, acts otherwise under an overlay, and is visited in every run now ends with `builder_lost`. Not measured.

## Still open

A directory's size and link count differ between file systems, and the order of its listing between disks too, since each ext4 hashes names with a seed of its own. Under an overlay the order also follows the stack of layers.

A bottom layer in memory could fix the order of the inputs' directories. But those that a step makes are the disk's own, and the kernel answers `stat` and `getdents` from there.
Closing that takes a file system of our own, a stop of every step at each such call, or all of `/build` in memory. None was built. `TestDirectoriesLookAlikeOnEveryFileSystem` shows it.
