# Times, owners and locks of system files

**Closed** by [importing the system as a tree](../system-tree.md), on builders with FUSE. Its times and owners are fixed, and steps that run together see it through separate overlays, which have separate locks.

## Without FUSE

There no ordinary user can stand between a step and the machine's files.

- **Times and modes** are part of such a builder's image, with link counts, whether a file is the step's own, and the names of hidden files (`image/appearance.go`). What the sandbox adds has the fixed time. `TestTimesAndModesThatStepsSeeArePartOfTheImage` and `TestWhatTheSandboxAddsToTheSystemHasFixedTimes` fail without that.
- **Locks** stay in a cell, which has the system's directories behind overlays of its own, and its single files as copies (`sandbox/live.go`). `TestALockOnASystemFileReachesNoStep` fails without that. An overlay's old view does no harm any more, since a change of the system now ends all cells. A directory with a mount below it is taken apart.

**Cost.** Such builders share results, and a build, only if they are clones. Each start takes one more look at all files, and each cell a dozen more mounts.

**Still open.**

- Steps see the machine's own times, and those of the last access and change of status are in no image, since no two containers agree in them. `TestSystemFilesHaveFixedTimes` is marked.
- The kernel allows no overlay over a directory with a mount below it, nor over two other overlays. Files that lie directly in one still share their locks.
- [Rot can reach an unobserved step](../system-tree.md#without-devfuse), until the hourly reading puts its result into quarantine. `TestRotInLiveFilesVoidsARunThatWasNotObserved` is marked.

**An attempt at rot.** If fanotify told which files a cell's overlay opens, the builder could read just those after each run. From Linux 6.16 a user namespace may watch its own file systems. But under 7.3 a mark on such an overlay, or on its mount, gave `ENODEV`, and with an upper layer `EOPNOTSUPP`.

## Before

The rest of this report tells how things stood before.

**How it showed.** Each of these gave a hit that differed from a new run, on a cluster with one root builder.

| step | what changed | state |
| --- | --- | --- |
| `cat f \|\| echo default` | `chown` of `f`, whose mode was 600 | fixed |
| `stat -c %U f` | `chown` | fixed |
| `stat -c %Y f` | `touch` | open |
| `flock -n f echo free \|\| echo busy` | another step held the lock during the first run | open |

**Found by.** A tester of builders suspected it, and those runs showed it.

**Cause.** Steps see the builder's own inodes, and the image left out times and owners so that equal machines share results.
It took a file that the builder can read for one that steps can. But a root builder's steps have none of its privileges, and on any builder the owner decides who may run a file of mode 744.

**Fix, of the first two.** A file's entry includes the rights to read and run it that its mode gives to some, and not to the steps' user and groups.
From image format 3 it also says whether the file has the builder's user, and its group. A step sees those as its own, and all others as 65534, so it can tell no more of an owner.
`TestAnOwnerCountsWhereAStepCanTell` fails without either. It replaces a test which expected that the owner of a file of mode 644 does not count.

Rights that an access control list gives to steps or takes from them count too, in image format 3. `TestAnAccessControlListCountsWhereItDecidesWhatAStepMayDo` fails without that.

**Cost.** Builders with such a file get a new image once, and share no results with those whose steps have other rights to it. A root builder shares none with one that is not root. Hashing a file of another user's takes one more system call, which is unmeasured.

**What is left.** A result that holds a system file's time, as an archive of one does, or that depends on its lock.
`TestOneImageShowsStepsOneTimeOfASystemFile` and `TestAStepsLockOnASystemFileIsItsOwn` show the time and the lock.

**The attempts for times.** Each was tried by hand on Debian 12, and none was built into the builder.

| way | what happened |
| --- | --- |
| Hash the times | Only a package's own files have equal times on equal machines. Outside `/usr/local`, no package owned 20,895 files, mostly Python's bytecode, nor 1,020 links, such as the alternatives. Those, `ld.so.cache` and the directories have the time of their installation. So each machine that was not cloned would have its own image, and a build, which keeps to one, would have one builder. |
| Hash them only for a step that looks | The loader calls `fstat` on `ld.so.cache` in every dynamic program, so by that call alone every step looks. `strace` of `true` shows it. |
| A copy with fixed times | Python's bytecode holds its source's time. With a copy of its library at one fixed time, importing three modules found 31 stale files, and took 0.11 s of processor time against 0.03 s, as it would in every step. The whole copy would take 6 GB for each image. |
| A file system of our own in front | Its [prototype failed ordinary programs](directories-by-staging.md#still-open). |

**The attempt for locks.** An overlay in front of a system directory was tried by hand, in a user namespace under Linux 7.3. Two overlays had separate locks, and showed the same times as before.
But one that stayed mounted went on showing a replaced file's old bytes, and denied that a new file was there, so each step would need its own. And the kernel refused to mount one at all over a directory with another mount below it, as containers often have.
Such builders could not start, so it was dropped.
