# A system file changed where no watch saw it

**How it showed.** A file under `/usr` got a second name elsewhere *after* the builder's scan, and was written through that name. The image kept its digest until the next scan, so steps that read the file were recorded under the old one.
A write from another machine, to a network file system, was missed likewise.

**Found by.** The search that opened the round.

**Cause.** inotify tells a directory only of what this kernel does through it. Making the link tells only the file's own watches.

**Fix.**

| write | what finds it |
| --- | --- |
| through a new name | Every file has a watch of its own. |
| on a file system that is not known to be local | The names, sizes and times of its files are compared before and after each step, and every 10 s. |
| through a new name, where watches are too few | The names, sizes and times of all files are compared after each step, before its result counts, and every minute. A privileged builder compares only if fanotify named one of them. |

The first fix compared only every minute, and quarantined afterwards. A wrong result could serve meanwhile.
A check before the step would add nothing, since no write restores a status time. A check of only the opened files would miss a size or a mode that a step looked at.

**Leaving watches to others.** Files take at most half of `fs.inotify.max_user_watches`. Builders in separate namespaces count that half by locking bytes of `/dev/full`. `/dev/null` would not do, since programs lock their standard output.
A builder that found the half taken tries again every 10 s, and running steps go on when it succeeds.

A review of the fix found that files could still take every watch. Those with several names were not counted. Nor were other programs, or containers with their own `/dev/full`, and a builder that met the limit kept what it had got.
Now all files count, and a builder tries whether 32,768 more watches can be had, or as many as it has files. If not, it gives back those of the files, and compares until the image next changes.
The kernel does not say how many are free, so that try can use them up for a moment.

**A bug of the fix.** A builder gave up its watches before it told the leader of a change. That now took long enough for one step to come back 32 times, and fail with `limit_exceeded`.
It tells first, and also with any step that it hands back for a change. `TestUpgradingTheBuildersRestartsABuildOnTheNewImage` showed it.

**Comparing was too slow.** With watches for only three builders, three fault cases missed their limits when run side by side: `leader_loses_large_packets`, `builder_cut_from_caches` and `slow_followers_lose_the_leader`.
A builder without watches now marks each file system of the image with fanotify, and keeps a hash of every file's handle. It compares only if an event has one of those handles, or the queue overflowed.
That needs `CAP_SYS_ADMIN`, a free fanotify group and file systems that take such a mark. Other builders compare as before.

Hearing only `FAN_ATTRIB`, which a new link raises, would be cheaper. But it misses a write through an older name, even one that was opened and removed before the scan, when the count of links is 1 again. So writes are heard too.
That taxes every write on those file systems, so watches remain the first choice.

**A remote change that was undone.** A tester switched a link on bindfs and back during a step, and the result was recorded. Only the times of regular files were compared. Now those of directories and links are too.
The cost is that a file system which invents new times for its directories never gives a settled image.

**Tests.** `TestAWriteThroughANameMadeAfterTheScanIsNoticed`, `links_test.go`, `ear_test.go` and `unheard_test.go` in `sandbox/image`. In the last an overlay stands for the network. The fix was also tried on bindfs with a 60 s cache of attributes, but not on NFS.

**Cost.** On three cores with 135,000 files, a scan with remembered hashes takes 1.3 s in place of 0.5, and giving up the watches 0.2 s. Each watch pins an inode. Making a hard link to a system file now discards the running steps.
Comparing 8,900 files through bindfs took 0.4 s, twice for each step. Steps that wait together share that. Without watches for the files, each comparison takes 0.5 s (`BenchmarkUnwatched`).
With fanotify the check takes 1 µs. Each builder that listens adds 0.6 to 1 µs to any write on the file system (200,000 writes of one byte on tmpfs: 1.0 µs each with no mark, 2.0 with one, 7.0 with ten).
It also takes one of the user's 128 fanotify groups. A builder that was handed its snapshot compares once, to learn the handles.

## Limits

An idle builder without those watches offers its old image for up to a minute, so builds can still get the results that were right for that image.
A write through a mapping has [an entry of its own](mapped-system-files.md).

Before Linux 6.7 a step also gets the machine's `binfmt_misc` formats, which are no part of the image. An overlay counts as local, though its layers may not be.
