# A system file can change where no watch sees it

**Open.** Give a file under `/usr` a second name elsewhere *after* the builder's scan, and write through that name. The image keeps its digest until the next scan, so steps that read the file are recorded, or are hits, under the old one.
A write from another machine, to a network file system, is missed likewise. Restarting all of a machine's builders together, or touching any system file, brings the next scan.

Before Linux 6.7 there is a third way: a step gets the machine's `binfmt_misc` formats, which are no part of the image.

**Cause.** inotify tells a directory only of what is done through it. Making the link tells only the file's own watches.

**Why it is not fixed.** A watch on every file would take nine times as many: 150,000 on a machine with compilers, each of which pins an inode. That is more than the kernel gives one user by default on a small machine. A scan on a timer leaves the time in between. fanotify on the whole file system needs root.

**Test.** `TestAWriteThroughANameMadeAfterTheScanIsNoticed`.
