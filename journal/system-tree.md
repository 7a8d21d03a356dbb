# The system is a tree like any other

## The problem

Steps used the host's live `/usr`, under a digest that was taken earlier. So each result was right only if every change since had been noticed.
That took a watch on each file, fanotify, a comparison of times after each step, a reading of what observed steps had opened, and an hourly reading of everything.
Still [a write through a mapping](bugs/mapped-system-files.md), [rot](bugs/unverified-files.md), and [times and locks](bugs/system-times-and-locks.md) reached results.

## The choice

The builder imports its system as a Merkle tree, in place, with [a checksum of each chunk](packs.md). Steps see it as [a view](views.md). A read gives the bytes that the tree names, or voids the run and starts a new import.
So no result depends on noticing a change. A copy in the packs would have done that too, but takes 6 GB for each builder on the test machine.

The tree has only what user, group and others may all read, and no times or owners. Builders with different users therefore have the same tree, and the rules for owners and access control lists are gone.
The package went from 1,813 lines to about 1,250.

## Noticing a change is still wanted

Otherwise an upgraded compiler would go unused for as long as builds hit. The first plan had no watcher at all.

| option | cost on a system of 156,000 entries | finds an edit |
| --- | --- | --- |
| Only a failed read | none | never, while the kernel has the old pages or builds hit |
| Compare all times | 1 s of wall time on three busy cores for each look | at the next look |
| Compare only directories' times | a tenth of the entries | not one made in place |
| inotify on the directories | 17,000 watches | at once, unless through a mapping, another name or another machine |

It uses the last, with a comparison of all times once a minute, and the failed read. A read that fails although nothing was heard also removes the remembered hashes, since rot moves no time.
A change that moves no time and that no step reads stays unnoticed. Steps then go on seeing the old system, under the old digest.

## Many builders on one machine

One builder scans, and hands the others its index in a memory file, with the inotify instance. The file's time says when any of them last compared the times, so that is done once a minute for the machine.

| a builder starts | wall time, on three busy cores |
| --- | --- |
| first after a boot | about 7 s, for 6 GB |
| alone, with the remembered hashes | 1 s |
| beside another | 0.2 s, mostly to decode directories. It used to need only a digest. |

## Python's bytecode

It holds its source's time, so fixed times make all of it stale, which a prototype measured at five times the start-up. The four bytes are replaced as the file is read, and its digest is of those bytes.
Bytecode that is stale on the host gets the time zero, lest it come to look fresh. Equal machines now have equal bytecode too, whenever it was compiled. This covers Python from 3.7 on, and not a step's own `image`, whose bytes are the user's.

## What the system links to in /etc

Debian's Maven, OpenSSL, groff and Java keep files in `/etc`, behind links from `/usr`. Each such target is imported if all may read it, and so is what it links to there.
The targets on the test machine include `/etc/localtime` and `/etc/environment`. Those describe one machine, and the second often holds a proxy's password, so they and their like stay out.
At first `/etc/ssl/certs` came in. But Debian makes a certificate there on each machine, and Java's `cacerts` holds the time of its making, so equal machines had different images. Now only the bundle that packages determine comes in.

## Old systems stayed in memory

The kernel remembers each root that was served, and so the server keeps its tree. After 25 changes of one file a builder had grown from 175 to 1,179 MB. An import now reuses the equal directories of the last, and the same 25 leave about 300 MB.

## The look each minute doubled a builder's memory

Under `tools/chaos overload` a builder once rose from 114 to 260 MiB, and the flood got the blame. But the look was a whole new import, made by whichever builder of the machine came first. One that had only been handed the index jumped when it first won.
The look now walks the tree that it has, and compares one sum of all times. Of three idle builders, one had gone from 137 to 258 MiB at the first look. Now all three stay between 111 and 119.

## Without /dev/fuse

Such a builder binds the host's directories, covers what the tree leaves out, and discards a run if a change was heard during it. Its image is another, so its results serve no builder that has FUSE.
At first it lost the old watchers too, and so was weaker than release 0.7. `sandbox/image/live.go` has them again in a third of the lines, for such builders alone:
a watch on each file, or else a comparison of all times after each run; a reading of what an observed step used; and an hourly reading of all, which puts the builder's results since the last into quarantine if it finds rot.

An unobserved step's result can therefore still be wrong for up to an hour. These would close that:

| option | why not |
| --- | --- |
| Copy the system into memory | 6 GB for each builder. |
| Read it all after each step | Seconds of a core for each. |
| Observe every step | A held call can be [cut short](bugs/cut-transfers.md), which is a wrong result of its own. |
| Read what inotify says was opened | It does not say by whom. So one builder's reading would be the next one's work, without end, and each needs its own 17,000 watches. Not built. |

Without FUSE, an ordinary user has no other way to learn what a step read, or to stand between it and the disk.

## A test that hung

`TestAWriteThroughANewNameVoidsARunOnLiveFiles` writes a file twice through a hard link. Once, on a busy machine, it waited for a minute. Forcing the next import to fall between the two writes gave the same failure three times of three.
Nothing hears the second write until that import is shown to steps. A builder does that at once, and then finds the change. The test did not, so it waited for the look each minute. It now confirms each import, and `TestASystemImportedBetweenTwoUnheardWritesServesNoRunOnLiveFiles` forces that order.
