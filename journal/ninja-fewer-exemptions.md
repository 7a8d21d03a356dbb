# Fewer edges that `quarry ninja` does not try or heed

**Problem.** Five exemptions each left an old output with exit 0. Plain ninja is as wrong in all five, but Quarry promises the files of a fresh directory. Each exemption was deleted, and no detector was added.

## A linked worktree

`git describe --dirty` refreshes its index, which lies in the main checkout. A view could not write there, so the try ended and the old version stayed. Git's directories for the sources are now writable in a view, as the checkout is.

## The console pool

Such an edge was never tried, because it may wait for the user. Now its try gets a pipe with one byte as its input, and a read of that byte is an obstacle.

A command can also ask whether it has a terminal, and prompt only then. A pseudo-terminal in the view would show that, but it needs a device, and exceptions in the guard and in Landlock. Instead, a console edge's files are never swapped. An equal try ends the doubt, and a different one fails the build as `stale`. So a try's default answer cannot replace the user's.

The cost is that a due console edge runs twice, as other scripts do, and shows nothing during its try. Actions are not tried.

At first the command went on after its read until a poll noticed, so what it was seen to look at depended on timing. The guard now asks at each access.

## A build directory on an overlay

An overlay refuses another overlay, or NFS, as its upper layer. A rename with `RENAME_WHITEOUT` tells which file systems will do, so there is no list of them.

| place for the layers | result |
| --- | --- |
| `/dev/shm` | A container's has 64 MB. |
| A tmpfs of the keeper's, which the client reads through a descriptor | The client resolves links by hand, and so cannot pass through `/proc/self/fd`. A swap would need a second way to move files too. |
| The same, with the written files copied to the usual place afterwards | Chosen. Nothing outside the package `view` changes. |

Before Linux 6.6 a tmpfs lacks the attributes that an overlay needs, and there is no view. NFS cannot exchange two files, so a stale edge there fails the build instead of being swapped. That was tested by refusing the flags of `rename`, and never on real NFS.

## The time of a status change, and names in `/tmp` and `~/.cache`

Both now count like any other look. They raise only a slight doubt, so an edge that cannot be tried stays listed and does not fail. A script that lists `/tmp` is tried in most builds. Only the directories of Python's bytecode, ccache, the JVM's counters and the build tools stay exempt.

Two tests had asked for the old outputs, "as under ninja": `time_of_a_status_change` and `listing_of_the_temporary_directory`. They now ask for those of a fresh directory. Five others had used the console pool as an edge that cannot be tried, and their commands now read from the console.

## What remains

[An edge that cannot be tried](bugs/edges-that-cannot-be-tried.md) can still miss an edit, and is listed.
