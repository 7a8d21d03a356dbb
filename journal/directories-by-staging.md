# Open: directories can look different for one identity

[The inputs choose](builders-past.md) between copies and an overlay, with two exceptions. A builder whose disk is mounted `noatime` gives every step an overlay. And a step runs again under one if a copy changed and the builder cannot tell that the step did it, as when another program listed its directory meanwhile.

Under an overlay a directory has one link and another size, and renaming one of the inputs' fails with `EXDEV`. Files look the same. A directory's size and link count also differ between file systems, and the order of its listing between disks and stacks of layers.

An overlay for every step would close the first gap, at the price of [kept copies](kept-copies.md). The second needs a file system of our own.

`TestDirectoriesLookAlikeUnderAnOverlay` shows it.
