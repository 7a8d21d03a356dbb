# An image of a stopped cluster collects its original's objects

**How it shows.** Images of all of a cluster's disks are started on its bucket, while it is stopped. They delete what they no longer need, though the original has pinned it.

**Found by.** The author of [claims](copies-collect-each-other.md), by reading.

**Why no design mends it.** The image has the same bytes and inodes as the original, and sees the same bucket. Its machines may differ, but so do those of an original whose disks were attached elsewhere. So it must act as the restarted original would, which must collect. Give an image a copy of the bucket.

**Test.** `TestAnImageOfAStoppedClusterCollectsNothingOfItsOriginals` is expected to fail.
