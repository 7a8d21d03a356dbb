# Partly open: times, owners and locks of system files

**How it showed.** Each of these gave a hit that differed from a new run, on a cluster with one root builder.

| step | what changed | state |
| --- | --- | --- |
| `cat f \|\| echo default` | `chown` of `f`, whose mode was 600 | fixed |
| `stat -c '%Y %U' f` | `touch` and `chown` | open |
| `flock -n f echo free \|\| echo busy` | another step held the lock during the first run | open |

**Found by.** A tester of builders suspected it, and those runs showed it.

**Cause.** Steps see the builder's own inodes, and the image leaves out times and owners so that equal machines share results.
It took a file that the builder can read for one that steps can. But a root builder's steps have none of its privileges, and on any builder the owner decides who may run a file of mode 744.

**Fix, of the first.** A file's entry includes the rights to read and run it that its mode gives to some, and not to the steps' user and groups. Most files have none, so their owners still do not count.
`TestAnOwnerCountsWhereItDecidesWhatAStepMayDo` fails without that.

Rights that an access control list gives to steps or takes from them count too, in image format 3. `TestAnAccessControlListCountsWhereItDecidesWhatAStepMayDo` fails without that.

**Cost.** Builders with such a file get a new image once, and share no results with those whose steps have other rights to it. Hashing a file of another user's takes one more system call, which is unmeasured.

**What is left.** A result that holds a system file's time or owner, as an archive of one does, or that depends on its lock.
`TestOneImageShowsStepsOneTimeOfASystemFile` and `TestAStepsLockOnASystemFileIsItsOwn` show the time and the lock.

Hashing the times would give almost every machine an image of its own, since directories and `ld.so.cache` have the time of their installation. A build keeps to one image, so it would have one builder.
Showing fixed times takes a copy of the system directories for each image, which was not built, or a file system of our own in front of them, whose [prototype failed ordinary programs](directories-by-staging.md#still-open).

**The attempt for locks.** An overlay in front of a system directory was tried by hand, in a user namespace under Linux 7.3. Two overlays had separate locks, and showed the same times as before.
But one that stayed mounted went on showing a replaced file's old bytes, and denied that a new file was there, so each step would need its own. And the kernel refused to mount one at all over a directory with another mount below it, as containers often have.
Such builders could not start, so it was dropped.
