# Builders and the sandbox

## What its bugs taught

- **Watching for interference never ends.** We first detected each way in which another program could touch a step's files, and kept finding more. The cases stopped once those files had no path on the machine. Taking away a way in works better than detecting it.
- **Whatever a step can see is an input.** The order of a directory, a lock on `/dev/null`, the hard limit on the stack and the files that an earlier step left all reached results. Each is now either fixed for every step or a part of the system image.
- **A step may ignore an error.** A run that was starved, paused or refused something can still exit with 0. So the builder judges the conditions of every run, and not only of those that fail.
- **An unknown count is not zero.** If the builder cannot read its evidence, the run is void.
- **Voiding has a price.** Several fixes made sound runs void, or repeated them for ever. A repeat must get conditions in which it can count.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Equal inputs were one file](../inputs-as-links.md) | Layers hold a copy for each path. |
| [A starved run was recorded](../starved-successes.md) | A step's limits end it and refuse nothing, and the machine's are measured for every run. |
| [A step could reach its builder](../step-reaches-builder.md) | The supervisor runs from a sealed copy, and a node refuses a file that steps could read. |
| [The builder's past reached results](../builders-past.md) | The inputs alone choose the way of staging, and a skeleton of directories tops each overlay. |
| [Endless nesting](../deep-trees.md) | One walk, with one descriptor, measures and removes. |
| [A close that was reported late](../late-closes.md) | Inputs are verified only after a run. |
| [A child killed from outside](../killed-children.md) | Guarded builders count every signal. For unguarded ones the rest has no fix. |
| [A step's own signals were taken for intruders](../lost-forks.md) | After lost events, an unknown sender only makes a run suspect. **Superseded** by [running steps](../../running-steps.md). |
| [Traced steps gave wrong results](../traced-steps.md) | Ordinary steps do not run under `ptrace`. |
| [A pause cut a write short](../paused-steps.md) | Guarded builders count every signal. Open: an unguarded step's children |
| [An ignored signal cut a write short](../cut-transfers.md) | The tracer has the thread finish its call. Or else the step runs again unobserved. Open: local edges. |
| [Refusals without a trace](../unseen-refusals.md) | Samples, and an inquest for terminals. Open if unguarded: brief shortages, and inotify |
| [A step depends on the clock, on chance or on the machine](../steps-that-vary.md) | None is possible |
| [A disk turned read-only under a step](../read-only-disk.md) | A run counts only if the disk takes a change afterwards. |
| [Rot in files that are not inputs](../unverified-files.md) | Each read is checked, and a step writes to memory. |
| [Directories by way of staging](../directories-by-staging.md) | A step's directories lie in a tmpfs or a view. |
| [Listings told of earlier steps](../order-of-layers.md) | An index at the bottom of an overlay. |
| [A directory laid over a file ended in `builder_lost`](../layer-over-a-file.md) | The second try has one layer. |
| [A quarantine for rot missed waiting results](../rot-before-reports.md) | The news follows them. |
| [Borrowed memory counted twice](../borrowed-memory.md) | A child of `vfork` is left out. |
| [Memory after the first thread](../memory-after-the-first-thread.md) | Another thread is measured. |
| [A line of its log failed a sound step](../log-names-fallocate.md) | The log counts only where calls are not held. |
| [A step ran in a removed directory](../removed-build-directory.md) | A cell keeps `/build` mounted only for the very directory that it bound. |
| [Bytes past the end of a copy reached the next step](../past-a-copys-end.md) | A kept copy is truncated to its own size. |
| [Descriptors in flight outlived their step](../left-in-flight.md) | A cell ends if a socket is left in it. |
| [A freeze of one cell's cgroup went unseen](../frozen-cell.md) | Each cell's cgroup holds a process that counts its pauses. |
| [A hard link to an input was copied short](../links-to-inputs.md) | A step that may have split a link runs again on copies. |
| [A temporary name was left out of a record](../temporary-names.md) | Nothing shows that a name was random, so it is recorded by its shape. |
| [Two looks that the tracer missed](../missed-looks.md) | A name that ends in ` (deleted)`, and a way through `/dev/shm`. |
| [A portable result was checked only against the run that made it](../portable-results.md) | A record now sets terms for the mounts of the step that takes it. |
| [The system image missed what steps saw](../blind-spots-of-the-image.md) | Mounts, swapped volumes, unlistable directories, hard links and `binfmt_misc`. |
| [Emptying a builder's directory cut outputs short](../emptied-under-steps.md) | Each work directory has a file that `rm` meets first. |
| [A system file changed where no watch saw it](../unwatched-system-files.md) | Each file has a watch, or is compared after each step. **Superseded** by [the system's tree](../../system-tree.md). |
| [A builder refused to start beside sshd](../unlistable-directory.md) | A directory that cannot be listed is covered, not refused. |
| [A burst of forks between two samples](../fork-bursts.md) | The machine's forks and the step's own bound what can have happened unseen. |
| [Two words failed a sound step](../refusals-by-their-words.md) | The sandbox refuses a reservation with an error that nothing else gives. |
| [A monitor's `du` failed a sound build](../du-fails-a-build.md) | A change from before the first visit is the step's own. |
| [A cleaner removed a moved input](../moved-input-removed.md) | After a visit, a copy that has left its place is in doubt. |
| [A visitor makes a step run twice](../visitors-rerun-steps.md) | A step's files have no path on the host. |
| [Open: a link to an input makes a step run twice](../links-run-twice.md) | Nothing shows whether the first run saw the two names apart. |
| [A step that hangs on an input and its link is not run again](../link-then-timeout.md) | Such a step runs again. |
| [A failed removal hid a link to an input](../failed-removal-hides-a-link.md) | The guess at links from observed calls is gone. |
| [Another program adds a file under a step](../visitors-add-files.md) | A step's files have no path, or the step is refused. |
| [A held `sysinfo` could be interrupted](../held-sysinfo.md) | BPF sees it, or a gap in the calls' numbers |
| [Emptying a builder's directory cut a run on disk short](../emptied-under-a-run-on-disk.md) | A run on disk has a volume with no name. |
| [A step's own time limit passed while it waited for Quarry](../timed-out-probes.md) | All waits go into one tally, and a second voids the run |
| [A mapped input kept its old bytes](../mapped-inputs.md) | The file server looks at the step as the overlay copies a file |
| [With large inputs, `rename` and `copy_file_range` gave `EXDEV`](../silent-cross-device.md) | BPF sees the refusal, and a second run has copies. Open if unguarded |
| [A lock on `/dev/null` reached other steps](../locks-on-devices.md) | Nodes for each cell. Open on unguarded builders |
| [After its disk was full, a builder failed steps at "0 MiB"](../shrunken-disk-limit.md) | The default never falls |
| [An unreadable counter passed for zero](../unreadable-counter.md) | An unknown count voids the run |
| [Directories had another order on disk](../order-on-disk.md) | A volume acts as a tmpfs does |
| [Without FUSE, one large input kept every other step waiting](../starved-at-the-shelf.md) | Runs wait in line |
| [A workspace generator's recipe was sealed with old files](../sealed-with-old-files.md) | Its sealer gets the reports and discarded files that the recipe names. |
| [A link between mounts was sealed as another file](../link-between-mounts.md) | Targets are walked by the paths that the step saw. |
| [A workspace generator's broken recipe stayed in the trace](../broken-recipe-kept.md) | Its own run seals on trial. |
| [`readlink` into its own buffer gave a stale hit](../answer-over-its-path.md) | The log read the path after the answer had replaced it. |
| [A workspace step's reports changed its output](../reports-changed-out.md) | They are left out by their declared paths. |
| [One report past a limit lost the others](../report-past-a-limit.md) | Each is collected by itself. |
| [Looking for mapped inputs held steps up, uncounted](../copy-ups-hold-a-step-up.md) | The looks count as a wait. |
| [A mapped input stayed old if its directory was then replaced](../mapping-behind-a-replaced-directory.md) | A redirected directory covers all. |
| [Three kinds of wait for a builder went uncounted](../waits-that-go-uncounted.md) | each look is a sample of its round |
| [Runs were void, or repeated, with no fault](../sound-runs-are-void.md) | A gap counts only with a call, and a swarm leaves its builder a processor |
| [A step that read its limits hid kills from an unguarded builder](../reading-limits-hides-kills.md) | only a finite limit counts |
| [A step that is held up with no fault runs twice](../held-up-steps-run-twice.md) | Open: a right result comes first |
| [A step that was still starting was charged Quarry's own program](../starting-step-is-charged-the-program.md) | it shares the supervisor's memory up to its exec |
| [On disk, a hard link gave `ESTALE` once its first name was gone](../stale-links-on-disk.md) | an overlay holds a file by its first name |
| [A step that its builder repeated looked stuck](../repeats-look-stuck.md) | The builder tells of each further run. |
| [Neighbours got a step killed three times](../killed-by-neighbours.md) | Its last try has a builder to itself. |
| [A released builder's scratch](../released-scratch.md) | It is known by its layout, and deleted. |
| [A failed step lost its log](../log-of-a-failure-lost.md) | The builder waits while the upload moves, and briefly on a cut link. |
| [A builder kept every version of a large directory](../builder-keeps-large-directories.md) | Light and heavy generations turn together. |
| [A builder kept every image that it had run in memory](../builder-keeps-every-image.md) | A root's inodes hold no tree. |
| [An input that was larger than the builder's disk gave `builder_lost`](../input-larger-than-builders-disk.md) | Compare before fetching. |
| [A report that was larger than the cache's room repeated its step](../report-larger-than-the-cache.md) | A full cache repeats no step. |
| [A workspace generator failed just below the longest path](../workspace-generators-longest-path.md) | The sealer's directory counted. |
| [A revoked builder's step went on](../revoked-builders-step.md) | only the leader ended a lease |
| [A system file is written through a mapping](../mapped-system-files.md) | Each read is checked, on builders with FUSE. |
| [Partly open: times, owners and locks of system files](../system-times-and-locks.md) | Without FUSE, times are in the image, and each cell has its own overlays |
| [How a builder was started changed results](../builders-start.md) | The hard limit on the stack is in the image. Steps get a plain personality and no other groups. |
| [An unobserved run was a wrong hit, and Rust ran twice](../borrowed-looks.md) | It depends on all inputs, and most ends of children are no risk. |
| [A cut transfer failed a sound step](../cut-fails-a-step.md) | A failure too runs again unobserved. |
| [A kill was taken for the sweep](../kill-taken-for-sweep.md) | The supervisor first looks at who is dying. |
| [A copy of a growing file was refused](../growing-file-refused.md) | The overlay first renews its size. |
| [A portable result held a part of its path](../portable-part-of-a-path.md) | A second run at another path. A test for one name has no fix |
| [Partly open: memory that no process maps escaped the limit](../unmapped-memory.md) | Open memfd files and System V segments count. |
| [A signal for another process made a step run twice](../signal-after-the-end.md) | A signal after the step's end does not count. |
| [Open: an unguarded builder can miss a wait that a step gave up quickly](../brief-time-limits.md) | |
| [A failed step lost its log to a brief cut, and its reports to another user's flood](../failed-runs-stored-with-less-care.md) | Both are stored as outputs are. |
| [A test that failed by itself got silent runs](../own-failures-repeated.md) | Only evidence from outside earns a run that is no attempt. |
| [A fetch recorded other bytes than it verified](../fetch-records-rot.md) | The output is made of the digests from the verified stream. |
| [Two clocks were compared in a time namespace](../two-clocks.md) | A builder's instants are the machine's. |
| [An endless URL failed fetches that had a sound one](../endless-url-fills-the-disk.md) | A download stops before the disk is full. |
| [A builder's pause counts towards a fetch's timeout](../pause-times-a-fetch-out.md) | open |
| [A step that timed out as it started sent SIGTERM to other steps](../timeout-ends-other-steps.md) | The supervisor first checks that it lists the processes of its own jail. |
| [A new jail's watchers could take other steps' processes for its own](../new-jail-lists-other-steps.md) | They list a directory that is empty until the jail has its own `/proc`. |
