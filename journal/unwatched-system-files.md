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
| through a new name, where watches are too few | The times of all files are compared every minute. A difference [quarantines](unverified-files.md) what the builder recorded meanwhile. |

Files take at most half of `fs.inotify.max_user_watches`, so that directories and the guard keep theirs. Builders in separate namespaces count that half by locking bytes of `/dev/full`. `/dev/null` would not do, since programs lock their standard output.

**A bug of the fix.** A builder gave up its watches before it told the leader of a change. That now took long enough for one step to come back 32 times, and fail with `limit_exceeded`.
It tells first, and also with any step that it hands back for a change. `TestUpgradingTheBuildersRestartsABuildOnTheNewImage` showed it.

**Tests.** `TestAWriteThroughANameMadeAfterTheScanIsNoticed`, and `unheard_test.go` in `sandbox/image`. There an overlay stands for the network. The fix was also tried on bindfs with a 60 s cache of attributes, but not on NFS.

**Cost.** On three cores with 135,000 files, a scan with remembered hashes takes 1.1 s in place of 0.5, and giving up the watches 0.2 s. Each watch pins an inode. Making a hard link to a system file now discards the running steps.
Comparing 8,900 files through bindfs took 0.4 s, twice for each step. Steps that wait together share that. The comparison of each minute takes 0.7 s of one core.

## Still open

With too few watches, a wrong result can serve for up to a minute before its quarantine, and stays if the builder stops first. The builder's log warns of that state, and a higher limit ends it.
Comparing all times after each step would close the gap, at about 0.5 s of processor time a step. I did not build that: four builders in separate namespaces of one large machine already pass the limit, and a short step would then take a hundred times as long.
`TestWithFewWatchesAWriteThroughANewNameIsNoticedAtOnce` shows it.

Before Linux 6.7 a step also gets the machine's `binfmt_misc` formats, which are no part of the image. An overlay counts as local, though its layers may not be.
