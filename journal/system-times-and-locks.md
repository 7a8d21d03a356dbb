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

**Cost.** Builders with such a file get a new image once, and share no results with those whose steps have other rights to it.

**What is left.** A result that holds a system file's time or owner, as an archive of one does, or that depends on its lock or its access control list.
`TestOneImageShowsStepsOneTimeOfASystemFile` and `TestAStepsLockOnASystemFileIsItsOwn` show the time and the lock.

Hashing the times would give almost every machine an image of its own, since directories and `ld.so.cache` have the time of their installation. A build keeps to one image, so it would have one builder.
Showing fixed times takes a copy of the system directories, or a file system of our own in front of them. An overlay for each step would make locks private, but hides the mounts below a system directory. Neither was built.
