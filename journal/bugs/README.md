# Bugs

Each file records one bug: how it showed, its cause, the cures that were weighed, and the one chosen. It tells how things stood when it was written.
Those that are still open are the [known issues](../../docs/known-issues.md). Design decisions are in the [journal](../README.md).

## Bugs in results

| bug | cause or cure |
| --- | --- |
| [Equal inputs were one file](inputs-as-links.md) | Layers hold a copy for each path. |
| [A recorded step ran again](recorded-step-runs-again.md) | A want carries the index at which it was absent, and the hot set knows how far back it is complete. |
| [Room that one user has taken](shares-already-taken.md) | No fix is possible: only fixed quotas keep every share free, and not even those for newcomers. |
| [A git that is not on the step's PATH](git-past-its-stand-in.md) | Open. It reads a withheld file, and the build fails. |
| [A starved run was recorded](starved-successes.md) | A step's limits end it and refuse nothing, and the machine's are measured for every run. |
| [A step could reach its builder](step-reaches-builder.md) | The supervisor runs from a sealed copy, and a node refuses a file that steps could read. |
| [Wrong entries outlived their fixes](behaviour-version.md) | The version of the builder's behaviour is stamped on the image, so old builds stay readable. |
| [The builder's past reached results](builders-past.md) | The inputs alone choose the way of staging, and a skeleton of directories tops each overlay. |
| [Endless nesting](deep-trees.md) | One walk, with one descriptor, measures and removes. |
| [A close that was reported late](late-closes.md) | Inputs are verified only after a run. |
| [A child killed from outside](killed-children.md) | Guarded builders count every signal. For unguarded ones the rest has no fix. |
| [A step's own signals were taken for intruders](lost-forks.md) | After lost events, an unknown sender only makes a run suspect. **Superseded** by [running steps](../running-steps.md). |
| [Traced steps gave wrong results](traced-steps.md) | Ordinary steps do not run under `ptrace`. |
| [A pause cut a write short](paused-steps.md) | Guarded builders count every signal. Open: an unguarded step's children |
| [An ignored signal cut a write short](cut-transfers.md) | The tracer has the thread finish its call. Or else the step runs again unobserved. Open: local edges. |
| [Refusals without a trace](unseen-refusals.md) | Samples, and an inquest for terminals. Open if unguarded: brief shortages, and inotify |
| [A step depends on the clock, on chance or on the machine](steps-that-vary.md) | None is possible |
| [A disk turned read-only under a step](read-only-disk.md) | A run counts only if the disk takes a change afterwards. |
| [Rot in files that are not inputs](unverified-files.md) | Each read is checked, and a step writes to memory. |
| [Directories by way of staging](directories-by-staging.md) | A step's directories lie in a tmpfs or a view. |
| [Listings told of earlier steps](order-of-layers.md) | An index at the bottom of an overlay. |
| [A directory laid over a file ended in `builder_lost`](layer-over-a-file.md) | The second try has one layer. |
| [A quarantine for rot missed waiting results](rot-before-reports.md) | The news follows them. |
| [Borrowed memory counted twice](borrowed-memory.md) | A child of `vfork` is left out. |
| [Memory after the first thread](memory-after-the-first-thread.md) | Another thread is measured. |
| [A line of its log failed a sound step](log-names-fallocate.md) | The log counts only where calls are not held. |
| [A step ran in a removed directory](removed-build-directory.md) | A cell keeps `/build` mounted only for the very directory that it bound. |
| [Bytes past the end of a copy reached the next step](past-a-copys-end.md) | A kept copy is truncated to its own size. |
| [Descriptors in flight outlived their step](left-in-flight.md) | A cell ends if a socket is left in it. |
| [A freeze of one cell's cgroup went unseen](frozen-cell.md) | Each cell's cgroup holds a process that counts its pauses. |
| [A hard link to an input was copied short](links-to-inputs.md) | A step that may have split a link runs again on copies. |
| [A temporary name was left out of a record](temporary-names.md) | Nothing shows that a name was random, so it is recorded by its shape. |
| [Two looks that the tracer missed](missed-looks.md) | A name that ends in ` (deleted)`, and a way through `/dev/shm`. |
| [A portable result was checked only against the run that made it](portable-results.md) | A record now sets terms for the mounts of the step that takes it. |
| [Private files reached the shared cache](private-uploads.md) | Seven ways in which `quarry ninja` sent what no step needed. |
| [A step had other tools than the user's shell](tools-of-a-step.md) | A remembered search of the `PATH`, `LPATH`, and bytes that JSON cannot hold. |
| [The system image missed what steps saw](blind-spots-of-the-image.md) | Mounts, swapped volumes, unlistable directories, hard links and `binfmt_misc`. |
| [Emptying a builder's directory cut outputs short](emptied-under-steps.md) | Each work directory has a file that `rm` meets first. |
| [A system file changed where no watch saw it](unwatched-system-files.md) | Each file has a watch, or is compared after each step. **Superseded** by [the system's tree](../system-tree.md). |
| [Declared edges no longer reached the cluster](declared-edges-stayed-here.md) | Keeping private files back had also kept back the name `.git` and the system's libraries. |
| [A builder refused to start beside sshd](unlistable-directory.md) | A directory that cannot be listed is covered, not refused. |
| [A burst of forks between two samples](fork-bursts.md) | The machine's forks and the step's own bound what can have happened unseen. |
| [Two words failed a sound step](refusals-by-their-words.md) | The sandbox refuses a reservation with an error that nothing else gives. |
| [A successor found its port taken](successor-finds-port-taken.md) | A node waits for its ports as for its directory. |
| [A monitor's `du` failed a sound build](du-fails-a-build.md) | A change from before the first visit is the step's own. |
| [A cleaner removed a moved input](moved-input-removed.md) | After a visit, a copy that has left its place is in doubt. |
| [A visitor makes a step run twice](visitors-rerun-steps.md) | A step's files have no path on the host. |
| [Open: a link to an input makes a step run twice](links-run-twice.md) | Nothing shows whether the first run saw the two names apart. |
| [A step that hangs on an input and its link is not run again](link-then-timeout.md) | Such a step runs again. |
| [A failed removal hid a link to an input](failed-removal-hides-a-link.md) | The guess at links from observed calls is gone. |
| [Another program adds a file under a step](visitors-add-files.md) | A step's files have no path, or the step is refused. |
| [A quarantine missed what a wrong clock had recorded](quarantine-under-wrong-clocks.md) | Rules go by the ledger's stopwatch, and spare nothing before a break. |
| [A held `sysinfo` could be interrupted](held-sysinfo.md) | BPF sees it, or a gap in the calls' numbers |
| [Emptying a builder's directory cut a run on disk short](emptied-under-a-run-on-disk.md) | A run on disk has a volume with no name. |
| [Small gaps of the translation](translation-small-gaps.md) | `#import`, a chosen time of access and high limits are now as under ninja. |
| [A step's own time limit passed while it waited for Quarry](timed-out-probes.md) | All waits go into one tally, and a second voids the run |
| [A mapped input kept its old bytes](mapped-inputs.md) | The file server looks at the step as the overlay copies a file |
| [With large inputs, `rename` and `copy_file_range` gave `EXDEV`](silent-cross-device.md) | BPF sees the refusal, and a second run has copies. Open if unguarded |
| [A lock on `/dev/null` reached other steps](locks-on-devices.md) | Nodes for each cell. Open on unguarded builders |
| [After its disk was full, a builder failed steps at "0 MiB"](shrunken-disk-limit.md) | The default never falls |
| [An unreadable counter passed for zero](unreadable-counter.md) | An unknown count voids the run |
| [Directories had another order on disk](order-on-disk.md) | A volume acts as a tmpfs does |
| [Without FUSE, one large input kept every other step waiting](starved-at-the-shelf.md) | Runs wait in line |
| [A workspace generator's recipe was sealed with old files](sealed-with-old-files.md) | Its sealer gets the reports and discarded files that the recipe names. |
| [A link between mounts was sealed as another file](link-between-mounts.md) | Targets are walked by the paths that the step saw. |
| [A workspace generator's broken recipe stayed in the trace](broken-recipe-kept.md) | Its own run seals on trial. |
| [`readlink` into its own buffer gave a stale hit](answer-over-its-path.md) | The log read the path after the answer had replaced it. |
| [A workspace step's reports changed its output](reports-changed-out.md) | They are left out by their declared paths. |
| [One report past a limit lost the others](report-past-a-limit.md) | Each is collected by itself. |
| [Looking for mapped inputs held steps up, uncounted](copy-ups-hold-a-step-up.md) | The looks count as a wait. |
| [A mapped input stayed old if its directory was then replaced](mapping-behind-a-replaced-directory.md) | A redirected directory covers all. |
| [Three kinds of wait for a builder went uncounted](waits-that-go-uncounted.md) | each look is a sample of its round |
| [Runs were void, or repeated, with no fault](sound-runs-are-void.md) | A gap counts only with a call, and a swarm leaves its builder a processor |
| [A step that read its limits hid kills from an unguarded builder](reading-limits-hides-kills.md) | only a finite limit counts |
| [A step that is held up with no fault runs twice](held-up-steps-run-twice.md) | Open: a right result comes first |
| [A step that was still starting was charged Quarry's own program](starting-step-is-charged-the-program.md) | it shares the supervisor's memory up to its exec |
| [Go's cache mixed two sets of assembly headers](go-mixes-assembly-headers.md) | the toolchain's digest had only programs |
| [On disk, a hard link gave `ESTALE` once its first name was gone](stale-links-on-disk.md) | an overlay holds a file by its first name |

## Bugs in `quarry ninja`

| bug | cause or cure |
| --- | --- |
| [`quarry ninja` destroyed files of the user's](ninja-destroys-files.md) | One function with a journal now takes every file, and a harmful rerun is stopped and undone. |
| [`quarry ninja` made changes twice](ninja-changes-twice.md) | Actions and edges that alter sources run only when ninja would, and what actions write is a source. |
| [A build directory kept quarantined results](ninja-keeps-quarantined-results.md) | Records name their entries, and the state has a new version that reads the old ones. |
| [Stale files, and edges that share a file](ninja-stale-files.md) | Twelve silent differences from a clean build, each with its cause. |
| [A busy loop, a stack overflow and a skipped lock](ninja-loops-and-locks.md) | Four small faults of `quarry ninja`. |
| [A file that a failed ninja left among the sources](ninja-failure-leaves-a-source.md) | It is caught if it shadows the new one. Open: nothing else tells it from a file of the user's. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A file of an earlier configuration](file-of-an-earlier-configuration.md) | It is in doubt once the build files name it less often. Open: configurations that Quarry never saw. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A translation's steps lacked what the generator had](translation-inputs.md) | Steps now get all of `/build`, `/tmp` and the environment. |
| [Layers gave other files than ninja](translation-layers.md) | Layers are ordered, removals, modes and times are replayed, and unordered writers fail. |
| [A translation offered the wrong file](translation-offers.md) | Files come from the final tree, and shared names fail. |
| [Generators that run CMake or Meson did not repeat](translation-repeats.md) | Their logs and random records are no longer sealed. |
| [What a translation's steps still do not hand on](translation-gaps.md) | Each gap is right, a named failure, or shown to be beyond telling. |
| [Translated edges found times in 2000, and missed links and limits](translation-times-links-limits.md) | Times are recent, and links, limits and attributes are handed on or refused. |
| [A translation's steps missed times, modes, links and files in /tmp](translation-more-than-bytes.md) | Nine silent differences from ninja, each with its cause. |
| [Ordinary CMake projects were refused, or did not repeat](translation-ordinary-projects.md) | `CONFIGURE_DEPENDS`, `-g` in `CFLAGS`, locks and scratch files work. |
| [An edge built on its own undeclared file](edge-builds-on-its-own-file.md) | A run without the file, which is undone, tells building on it from comparing. |
| [A kill had an edge change a source twice](ninja-kill-repeats-a-change.md) | The log is written as soon as such an edge has ended. |
| [Edges that cannot be observed destroyed files](ninja-unobserved-edges.md) | They now get the disk as ninja would leave it. Open: they may build on their old files. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A rerun overwrote what git keeps](ninja-rerun-reaches-git.md) | Tracked caches and repositories are guarded. |
| [A project that compares its headers was refused](ninja-refuses-compared-headers.md) | A listing took another edge's claim, and a rewritten header passed for a source. |
| [Two edges met one leftover at once](ninja-races-on-a-leftover.md) | A race hung a build, and a hard link counted from the shelf. |
| [A regeneration overwrote an edit](regeneration-is-not-guarded.md) | One that ninja would skip is observed, and the user's files are put back. |
| [Real ninja after a killed rerun](ninja-after-a-killed-rerun.md) | A second process undoes the rerun. Open: a loss of power. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [Edges that shared a depfile failed](shared-depfile.md) | They now take turns. |
| [Small differences from a clean build](ninja-small-differences.md) | Open: a status time, a directory's mode, the name `.quarry`, and four changes that go unheeded. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [What CMake does only once outlived a change of release](cached-configuration.md) | Its first run is tried too. |
| [Old bytecode is used](old-bytecode.md) | A try goes without it. |
| [A swapped dyndep file makes a script run](swapped-dyndep-file.md) | A swap that could change a dyndep file fails by name. |
| [After a swap, ninja misses a backdated source](backdated-after-a-swap.md) | The log has the swap's time. |
| [A kill just after a swap made the next build fail needlessly](killed-after-a-swap.md) | By the old record, the new file looked edited. |
| [A swapped depfile left its edge due](swapped-depfile.md) | It named a header that was newer than the object. |
| [What 2,000 more seeds found](two-thousand-seeds.md) | An edited archive was lost, and `cp -n` stayed stale. |
| [The generator's files were old, and the build passed](unlisted-generator-sources.md) | It is tried again after any change. A cached option has no fix. |
| [A marker that came just after the generator had run was missed](unlisted-marker.md) | The generated files' bytes tell it from an edit. |
| [A mount below /tmp cost an overlay for each of its entries](crowded-tmp.md) | Most were left by killed builds. |
| [Ctrl-C skipped a script's cleanup](ninja-interrupt-signal.md) | Commands got SIGTERM, and two seconds. |
| [Half an output stayed after Ctrl-C](ninja-half-an-output.md) | It is set aside. |
| [An unfinished regeneration counted as done](ninja-unfinished-regeneration.md) | A file marks it until it ends well. |
| [A default target passed for an action](ninja-default-target-as-action.md) | Only its first output was looked at. |
| [A varying output excused any difference](ninja-varying-output-reused.md) | A run that builds on its old output ends no doubt. |
| [Cargo, Java, zip and chmod gave a needless `stale`](ninja-needless-stale.md) | Random names, a JVM's counters, times of access and modes. |
| [A directory's old mode reached an archive](ninja-directory-mode.md) | A try gets the fresh mode. |
| [A lone depfile defeated views](ninja-lone-depfile.md) | Its directory was both hidden and made. |
| [In a view, a look for a process found none](ninja-look-for-a-process.md) | It is an obstacle. |
| [With every builder dead, `quarry ninja` failed](ninja-without-builders.md) | `no_builder` counts as no cluster. |
| [A killed `quarry ninja` stayed `accepted`](ninja-killed-with-its-machine.md) | A shell tells the cluster, or the next build there. |
| [A swap undid the variables that the user had configured with](swap-undid-the-configured-environment.md) | Any change was taken for the cause of any difference. |
| [A swap brought in the header of CMake's second run](swap-took-the-second-run.md) | The first run could only excuse a file. |
| [An old version passed because it shared a word with the time](version-joined-to-the-time.md) | The whole word was excused. |
| [A test that wrote to its copied data made the next build stale](test-wrote-to-its-copied-data.md) | Every edited file counted as used. |
| [A guarded try_compile kept its old answer](old-answer-of-try-compile.md) | Its entry was not known for a probe's. |
| [A cached option kept its value when its default changed](option-keeps-its-old-default.md) | a replay with the recorded options |
| [A probe kept its answer after its header had changed](probe-of-an-updated-header.md) | a first run is tried |
| [Generators kept what pkg-config said](old-answer-of-pkg-config.md) | a first run is tried |
| [An old version formed one number with the time](version-and-time-in-one-number.md) | the time is cut out |
| [--redo refused a target that only the new manifest has](redo-refused-a-new-target.md) | Targets were looked up too early. |
| [A translated Meson test lost what the translation did not know](meson-tests-lost-fields.md) | Meson runs copies of its own records |
| [CTest's tests were listed or selected wrongly](ctest-listing.md) | no `-C`, hooks that print, and one long pattern |
| [Tests behind a link out of the project vanished](translation-links-out.md) | a step that uses such a link fails |
| [A translated command compared times that had been made equal](translation-flattened-times.md) | real times, and older products |
| [A translated project failed once its outputs were collected](translation-after-retention.md) | steps that vary are unreproducible |
| [An edge failed after an earlier one had removed a link above its output](translation-link-above-an-output.md) | the directory is made at the edge's turn |
| [A translated command that compares times with no sign of it](translation-unseen-comparisons.md) | Commands run under two orders. Open for a few narrow cases. |
| [A translated test misses the files of an earlier test](translated-tests-undeclared-order.md) | A suite whose tests share a path runs in order too. Open for a test that fails alone. |
| [A translated edge that varied with no sign failed once its outputs were collected](translation-edges-that-vary.md) | Its entry lapses after a rerun in vain. |
| [Under `quarry meson`, a named pipe counted as a file](meson-takes-a-pipe-for-a-file.md) | the listing is asked |
| [A translated `make` replaced an edited file, or wanted a maintainer's tool](translation-replaced-an-edit.md) | a target that comes out differently is refused |
| [A translated `make` misjudged a file among the sources](translation-guessed-products.md) | Make says which rules it follows. Open for an absent tool. |
| [A translation refuses a link or a comparison that does not matter](translation-needless-refusals.md) | A second run tells. Open where there can be none. |
| [Two uses of a link out of the project went unseen](translation-unwatched-links.md) | One step lists such links, and rehearses CMake. |
| [A generator under `--redo` overwrote an edit](redo-overwrites-an-edit.md) | it is watched, and each file is copied first |
| [`.quarry/state` held secrets in clear](secrets-in-the-ninja-state.md) | variables are sealed |
| [A swap dropped a variable that was set all along](swap-drops-a-variable.md) | recorded ones are laid over the user's |
| [Files that matter were taken for the generator's notes](generators-notes-that-matter.md) | they are compared |
| [`install` and globs picked up the files in `.quarry`](patterns-match-quarrys-files.md) | numbers for names; views outside the project |
| [A build among the sources missed changes](generator-among-the-sources.md) | exceptions meant for a separate directory |
| [A swapped input of the generator kept its old time](swapped-input-keeps-its-time.md) | the manifest is dated too |
| [An edge failed on a view's directories](closed-directories-of-a-view.md) | mode 000 |
| [Quarry skipped a generator that ninja would run](generator-with-an-old-log-entry.md) | the log's time counts |
| [A killed build of root's left files behind](root-killed-in-a-users-directory.md) | a shell sweeps |
| [A command could race past a view's guard](race-past-a-views-guard.md) | it reads only in overlays, and on older kernels no connection reaches the kernel |
| [An edge that cannot be tried can miss an edit](edges-that-cannot-be-tried.md) | open; no design can mend it |
| [A command fails on a damaged built file](damaged-output-fails-a-command.md) | it is tried without the file |
| [`install` ships a copy whose source went before the first build](install-ships-an-unknown-copy.md) | it is tried, and listed |
| [A generator that cloned a local path could not be tried](clone-of-a-local-path.md) | git is made to copy |
| [CMake and Meson took Debian for another system](steps-lacked-their-distribution.md) | Steps lacked `/etc/debian_version`. |
| [CMake's findings about the compiler were never checked](old-compiler-of-cmake.md) | a try goes without them |
| [`--redo` took away sources that CMake would not fetch again](redo-empties-fetched-sources.md) | they passed for leftovers |
| [CMake's notes for Qt and its probes failed builds](cmakes-own-files-compared.md) | they were compared |
| [`--redo` dropped a dependency that other variables had found](redo-drops-a-dependency.md) | listed, or refused by name |
| [A regeneration's files passed for a fresh directory's](second-run-passes-for-a-first.md) | only a first run's cache was compared |
| [`--redo` never mended a fetched file among the sources](redo-spares-a-fetched-source.md) | it is swapped after the run |
| [A translated suite ran once more in order, though its tests shared nothing](suite-ran-in-order-needlessly.md) | a scheduler's copy of the ledger lagged |
| [A translated project skipped the second of two copies to one place](translated-overlay.md) | the command runs under two orders of its sources |
| [A translated `make` kept more kinds of old product](translated-make-missed-products.md) | generators, directories and git's patterns count |
| [A translated suite dropped `CMAKE_CTEST_ARGUMENTS`](translated-ctest-arguments.md) | all arguments of the target are used |
| [A translated test did not find what it would under its tool](translated-tests-surroundings.md) | tests get logs, records and their own files |
| [Two more ways to use a link out of the project went unseen](translation-links-to-parents.md) | such links, and the listing, are watched |
| [`quarry init` kept a path of the checkout, and offered a dangling link](init-paths-and-libraries.md) | paths are moved; the file is offered |
| [`quarry ninja` keeps old settings of CMake and Meson](generators-keep-old-settings.md) | a replay with the recorded options |

## Bugs in the ledger and the cache

| bug | cause or cure |
| --- | --- |
| [One flipped bit lost accepted builds](ledger-rot.md) | Pebble took rot for a torn write, so a watermark now says what was durable. |
| [A build's record named an image that its result was not of](restart-after-the-result.md) | A restart crossed the result, so a result now names its images. |
| [A second founding](single-permit.md) | The permit left the nodes' files for the operator's directory, and a ledger with builds never gives way. |
| [The two guards of the one exception](answers-without-witnesses.md) | Witnesses cut the 50 s short for answers that they had missed, and a fork could raise no alarm. |
| [Rot on the leader made `wait` exit with 1](store-errors.md) | A store's error reached the client as an answer. |
| [A bad checkpoint wiped a sound follower](bad-checkpoint.md) | Pebble copied an empty manifest, and the follower swapped it in unseen. |
| [Catching up never ended at 10 Mbit/s](slow-checkpoint.md) | Chunks were asked for again faster than they could arrive. |
| [A leader whose large packets were dropped](large-packets.md) | Heartbeats passed for a working link. |
| [Six ways to have no leader beside a connected majority](stuck-beside-a-majority.md) | Small faults in rejoining, overruling and removing. |
| [Schedulers behind 32 kbit/s kept no leader](slow-followers.md) | Idle traffic alone filled such a link. A scheduler now notices, sends less and bears more silence. |
| [A late cache node had no say in the period](late-nodes-period.md) | A near node that had lost touch outvoted slower sound ones. |
| [`remove` discarded the only copy](removing-the-only-copy.md) | Newcomers have lost nothing, but may never have had it. |
| [Builds succeeded with an output that could not be fetched](unreported-losses.md) | Nodes now count their losses for the schedulers. |
| [A start on a full disk forgot confirmed stamps](stamps-on-a-full-disk.md) | What cannot be written again is kept, without receipts. |
| [Rot in a pack was taken for a torn end](rot-at-a-packs-end.md) | It is damage, and holds back a lone node's collection. |
| [A file that could not be opened counted as a good copy](unopenable-copies.md) | It is replaced, and never given up. |
| [Collection deleted what builds relied on](unstamped-sources.md) | Sealed recipes and failed checks stamped nothing. |
| [A new ledger and old content disagreed about the period](calendar-catches-up.md) | The calendar skips to the cache's period. |
| [Collection deleted objects of the bucket's owner](foreign-objects.md) | Only a cluster's own folders go. |
| [A cache node collected another cluster's disk](another-clusters-disk.md) | A directory names its cluster, and whether it has served a bucket. |
| [A cache node on another node's disk said `synced` without its share](another-nodes-cursors.md) | A cursor counts only for the node that it names. |
| [A nearly full cache node neither collected nor synced](nearly-full-node.md) | Each waited for the other. |
| [A slow transfer was taken for a dead one](slow-transfers.md) | Calls end for a lull, never for their length. |
| [A rotten object in the bucket was never replaced](bucket-rot.md) | An answer that always breaks off at one byte shows rot. |
| [A differing rerun beside a silent cache node was not flagged](unflagged-reruns.md) | After the wait, the step runs once more, and counts. |
| [Three wrong endings around the cache](cache-endings.md) | A full cache, a collected log, and an upload that outlasts the retention time. |
| [A build that was cut short listed outputs that it did not keep](listed-but-not-kept.md) | A line says what is gone, and what may not have been reached. |
| [`steps` of a failed build waited for a dead cache node](listing-waits-for-proof.md) | It takes the word of nodes that have restarted unharmed. |
| [An unreproducible step failed beside a dead and a restarted cache node](lapse-beside-a-restart.md) | A disk with no sign of loss counts as a plain restart. |
| [A call for an object that the bucket always refuses never ended](endless-refusals.md) | Its repeats passed for progress. |
| [One slow link made every cache node unsynced](slow-peer.md) | A slow peer is excused like one out of reach. |
| [A pulse waited behind the upload that it was to watch](pulse-behind-a-queue.md) | It now goes first. |
| [Small writes timed out behind slow uploaders](crowded-transit.md) | Being turned away for that is waiting in line. |
| [Removing two dead cache nodes hung without a word](dead-witnesses.md) | It needs most of the witnesses, and now says so. |
| [Draining and repair had no direct tests](drain-and-repair-tests.md) | Twelve planted bugs now each fail one. |
| [A test demanded more of one copy than the cache promises](one-copy-test.md) | A reader need not wait for the late holder of a blob that was never durable. |
| [A restored build left its earlier outputs in the old cluster's folders](restored-intermediates.md) | A restore marks it, and it then trusts no step's receipts. |
| [Stopping drained cache nodes failed builds](drained-nodes-still-needed.md) | The list of members now records that a drain is complete. |
| [A drain counted a copy that might not be on the disk](loose-copies-in-a-census.md) | A census in period 0 looked like a reader's question. |
| [Slow uploaders could keep a small write waiting for ever](starved-small-writes.md) | Part of the room is kept for other connections. |
| [A ledger that could not be read for a moment failed builds](unreadable-ledger.md) | A store's error ended an evaluation, and so the build. |
| [A copy of the permit founded a second ledger](permit-copy.md) | The permit now names its own inode. |
| [`quarry up` offered its permit only once](up-offers-once.md) | A stall of 10 s during the founding left it waiting for ever. |
| [A scheduler that returns rolled back to its former machine](moved-scheduler.md) | That machine's bookmark let it skip the 50 s. Now no restart does. |
| [Gaps in the ledger's tests](ledger-test-gaps.md) | Barriers that no test ran, seeds that no longer replay, and an excuse for half the runs. |
| [An emptied node stayed synced](emptied-while-running.md) | It looks for its files, and exits. |
| [The look around passed the minute under load](look-around-under-load.md) | It counts dropped ticks too. |
| [A leader behind a slow link stayed](slow-leader-stays.md) | Recovered followers passed for slow, and giving way needed news over that link. |
| [A revocation could undo another edit of `authority.json`](revocation-undid-an-edit.md) | It takes the lock too. |
| [A later release's revocations passed for damage](lists-of-a-later-release.md) | The node refuses to start. |
| [The look around went on without a majority](lag-without-a-majority.md) | Dropped ticks count only while one is in touch. |
| [A copy of hard links destroyed the original's ledger](copy-of-hard-links.md) | A node refuses to run on it. |
| [`overrule` lacked the present members](overrule-without-the-list.md) | The cache nodes give the list. |
| [No build was accepted after an overrule](overrule-kept-an-old-list.md) | The leader records the list in force again. |
| [A scheduler was removed beside a dead disk](removal-beside-a-dead-disk.md) | The voters must first store an entry. |
| [Partly open: detached builds never mended a lost source](marks-over-lost-sources.md) | A detached build of up to 2,000 files looks past the marks. For more, that costs too much. |
| [A flipped bit in a version kept a node from starting](rotten-version.md) | A file with a right checksum of version 1 counts as damaged. |
| [A lost output that only a hit names](lost-intermediate-output.md) | A line says what is gone, and a small build makes it again. |
| [Open: a quarantine reaches back over an election](quarantine-reaches-back.md) | The stopwatch does not count time without a leader. |
| [A pinned build lost some of what it had reported](pins-lose-what-builds-reported.md) | A stored list, in place of an evaluation at each renewal |
| [A later run changed a finished build's reports and log](later-runs-change-answers.md) | Reruns are recorded whole, and chosen by the build's end and quarantine |
| [An unreproducible step gave one run's output with another's report](unreproducible-step-mixes-runs.md) | Its entry lapses once a report is gone |
| [One pin stopped all collection, or could crash each leader](pins-stop-collection.md) | A walk without a build's limits, and room for stamps |
| [A follower that lagged reran a test until the build failed](lagging-follower-reruns-for-reports.md) | It waits for its copy of the ledger |
| [A failed build dropped errors of stamping](failed-build-drops-stamping-errors.md) | Another scheduler tries, or the failure is named |
| [A cancelled build forgot a workspace hit, and all after it](cancelled-build-forgets-a-workspace-hit.md) | A query tries all of a family's records |
| [A pin kept a bucket past its quota](pin-keeps-a-bucket-past-its-quota.md) | Collection goes around the pins' blobs. |
| [A change of key set every ledger aside](new-key-sets-ledgers-aside.md) | The majority took itself for the stray. |
| [An overrule dropped the ledger that it named](overrule-drops-the-named-ledger.md) | The request names the log. |
| [A new key beside an empty disk got no leader](new-key-beside-an-empty-disk.md) | An empty scheduler hears anybody. |
| [A revoked user's stream went on at a gateway](revoked-stream-at-a-gateway.md) | Every message is checked. |
| [A gateway accepted TLS 1.2](gateway-tls-1-2.md) | No least version was set. |
| [A revoked cache node became a member](revoked-cache-node-joins.md) | Only callers were checked. |
| [A removed member's credential went on working](removed-members-credential.md) | Nodes refuse removed names. |
| [A group's token took another builder's name](group-takes-a-name.md) | The ledger has each builder's group. |
| [Unsafe changes were not refused](changes-in-doubt.md) | The leader waits until it can tell. |
| [A full disk kept its marks through a restore](full-disk-keeps-marks.md) | The error was dropped. |
| [`remove` called a running gateway absent](gateway-passed-for-absent.md) | It was taken for a builder. |
| [A drained node raised a critical alert](drained-node-raises-an-alert.md) | It counted as down. |
| [A used token worked again after the ledger was lost](used-token-after-a-lost-ledger.md) | An overrule voids tokens. |
| [An image of an unused permit founds a second ledger](image-of-a-permit.md) | A permit lasts a week. Within that, nothing tells it from a first start. |
| [Failed syncs deleted an intact ledger](failed-syncs-delete-the-ledger.md) | A failed write is no damage |
| [A restore had pinned content collected](restore-collects-content.md) | The horizon spoke of other disks |
| [A revoked name was listed as a scheduler](revoked-scheduler-is-listed.md) | It is listed before it shows a certificate |
| [Tokens went by the leader's clock alone](tokens-by-one-clock.md) | They go by the ledger's stopwatch. |
| [Nodes accepted each other's expired credentials](expired-nodes.md) | They expire by time that nodes have counted. |
| [Clients and builders called a revoked node](calls-to-a-revoked-node.md) | No cache is called before a scheduler has spoken |
| [A renewal in a bucket handed rot on](renewal-hands-rot-on.md) | An object counted by its length. |
| [An outage inside the bucket was taken for a loss](outage-taken-for-loss.md) | Unreadable is now a third answer. |
| [An empty or wrong bucket passed for the right one](empty-bucket-passes.md) | A node knows its bucket by an anchor. |
| [A copy of a cluster deleted its original's objects](copies-collect-each-other.md) | Each node claims the periods that it relies on. |
| [A rule that expires objects went unnoticed](expiry-rule-unnoticed.md) | The rules are read, also later. |
| [Only a reader found a lost object or file](unwatched-objects.md) | Nodes look in the background. |
| [A returning cache node was synced without its share](synced-without-its-share.md) | A new list counted as read. |
| [A site's slow cache was never passed](slow-site-cache.md) | Readers try the cache nodes too. |
| [Repair took the room of accepted builds](repair-takes-the-kept-room.md) | Third copies stop at the upper mark. |
| [A cache disk that was rolled back unseen let an entry lapse for a silence](cache-disk-rolled-back.md) | Receipts say how far the disk had come, and the ledger keeps that |
| [Cache nodes whose bucket was on another server were accepted](bucket-on-another-server.md) | Only names were compared. |
| [A crowd of writes to one key made a sound bucket fail runs](crowd-writes-one-note.md) | A node writes a renewal's note once. |
| [A wiped cache node left a claim that nobody owned](claim-of-a-wiped-node.md) | It tells its peers first. |
| [After an upgrade, a bucket's nodes waited for a dead peer](upgraded-bucket-awaits-the-dead.md) | They counted as wiped. |
| [A gateway waited for a rotten object, and held up other callers](gateway-waits-for-rot.md) | An unreadable result is a miss. |
| [Restarted cache nodes watched none of the bucket's objects](restart-ends-the-watch.md) | They list the last two periods. |
| [Cache nodes refused a bucket that was still starting](bucket-still-starting.md) | The probe's read is repeated. |
| [Go's cache shared a package that was edited during its build](go-shares-an-edit.md) | Results are shared at the end, and only if no source has changed or gone |
| [A claim stayed once all directories that knew it were lost](claims-of-lost-directories.md) | The ledger has each node's last claim. |
| [An empty bucket passed if no cache node had its note](empty-bucket-beside-empty-nodes.md) | The ledger keeps the anchors. |
| [An image of a stopped cluster collects its original's objects](image-collects-the-bucket.md) | It cannot be told from a restart. |
| [An object that was cut between two chunks passed for a good copy](object-cut-between-chunks.md) | Its SHA-256 is checked. |
| [Go's shared cache gave a clean machine another commit's results](go-cache-weak-keys.md) | Share only what its key covers |
| [A gateway confirmed what the cache was about to collect](gateway-dropped-receipts.md) | It dropped its receipts |
| [An action's image and inputs were collected under it](actions-kept-nothing.md) | Stamp them in each epoch |
| [A hit's files were `NOT_FOUND` while their nodes paused](gateway-presumed-missing.md) | Wait if they may have all copies |
| [An action's outputs lost their declared kinds](action-output-kinds.md) | Check them at the gateway, and version the key |
| [Bazel refused to build with any priority](gateway-priorities.md) | No range was offered |
| [A long list of missing blobs broke the call](gateway-large-status.md) | It travelled in trailers |
| [The first action after `ready` was refused](action-before-its-pool.md) | Ask the leader anew |
| [One user's flood of actions had another's refused](flood-of-actions.md) | Count by user |
| [A wrong clock locked users out of a gateway](gateway-clocks.md) | Go by proven time, and ask every scheduler |
| [Bazel never finished an upload of over 10 minutes](bazel-slow-upload.md) | Pings in place of a deadline |
| [An office's gateway took users who could not reach it](gateway-out-of-reach.md) | Choose among those in reach |
| [Bazel's downloads went past their gateway's own site cache](bazel-past-the-site-cache.md) | The gateway reads through it |
| [Bazel fails on an action with 30,000 declared outputs](bazel-takes-4-mib.md) | Bazel's own limit, stated in bazel.md |
| [A gateway has an expired certificate while every scheduler's clock is far behind](gateway-under-slow-clocks.md) | Proven time outlasts restarts. After a long stop, nobody knows the date. |
| [Go's cache shared what a `-toolexec` had rewritten](go-shares-a-tools-build.md) | Such a command shares nothing. |
| [A pin's list left out content that was only away](list-made-while-content-is-away.md) | The list names what it missed. |
| [0.8's client could not back up an upgraded cluster](old-client-cannot-back-up.md) | New rows go under a key that it passes. |
| [A restore took a disk's content for a node with a bucket](restore-takes-disks-for-a-bucket.md) | It refuses, and the manual says what stays behind. |
| [A restored directory was `synced` while it had an only copy](restored-directory-synced-too-soon.md) | It waits until its peers have its blobs. |
| [A restore brought back what 0.8's builders had recorded in a fall back](restore-forgets-a-fall-back.md) | The first image renews the floor. |
| [Hits reported a rotten object that one cache node had found](one-nodes-finding-of-rot.md) | A note in the bucket tells all nodes. |
| [A build uploaded its user's credential](build-uploads-its-credential.md) | The upload is refused. |
| [`overrule` did not say that pins and quarantines may be lost](overrule-names-too-little.md) | It does. |
| [A cache node that began past its bucket's quota never got an anchor](no-anchor-past-the-quota.md) | It shares one, or makes it late. |
| [One stalled answer of a bucket failed a build](stalled-reads-of-a-bucket.md) | A silent read is made again after 10 s. |
| [A test of narrow links failed once under load](repair-counted-as-a-repeated-read.md) | Its count can no longer include repair. The cause is inferred. |
| [Each lapse waited a new minute for a node that was long dead](lapse-waits-again.md) | The wait counts from the node's last answer |
| [A gateway kept what it could no longer use](gateway-keeps-ended-epochs.md) | Its tables are emptied when their epoch ends |
| [A new key founded an empty ledger on empty directories](new-key-founds-an-empty-ledger.md) | `--members` writes a permit that only takes over |
| [A cache directory that missed `cluster restore` passed for one with a new key](directory-misses-a-restore.md) | Any change of key is an arrival, and names must agree |
| [`add-cache` listed a node that the cluster would refuse](old-cache-node-is-added.md) | It checks the protocol first |
| [A follower's restart turned a failed build into a success](failure-outlived-by-its-evaluator.md) | Each new evaluator is told of all failures that the leader holds |
| [A step with large inputs waited for ever beside idle builders](guess-fits-no-builder.md) | Its guess of memory is cut down to a builder that holds it |
| [A step that fitted only a faulty builder was tried for ever](only-a-faulty-builder-fits.md) | Only builders that could run it excuse a fault |
| [A pin without a list kept full disks full](unlisted-pin-on-full-disks.md) | It is renewed by stamps alone until there is room |
| [A cache node kept the entries of collected blobs in memory](cache-keeps-collected-entries.md) | A checkpoint lets them go |
| [One restart of a majority in about 500 voids unused tokens](restarts-void-tokens.md) | Open. An overrule is told by the term alone |
| [`go test -coverprofile` shares nothing](go-keeps-back-after-a-new-file.md) | Open. A new file cannot be told from a deleted source |
| [A large pin's own copies keep a bucket past its quota](pins-copies-fill-a-bucket.md) | Open. Each renewal is a copy |
| [A cache node overwrote an operator's file named `ballast`](ballast-replaces-a-file.md) | Its own is `.quarry-ballast` |
| [ninja's commands got SIGTERM after a hang-up](hang-up-passed-on-as-term.md) | The interrupt keeps its cause |
| [A pinned directory that the bucket cannot read stops collection](unreadable-pin-stops-collection.md) | open |
| [An upload was called missing beside a silent node and a rolled-back disk](uploads-leave-no-tally.md) | its receipts were not recorded |

## Bugs in scheduling and reports

| bug | cause or cure |
| --- | --- |
| [A build that kills each leader](poison-builds.md) | Schedulers keep a record of their own crashes, and the leader finds the build that explains them. |
| [Link targets that nothing counted](link-targets.md) | One shared string became a copy for each path. |
| [A storm of wants that overfilled the leader](leader-allowance.md) | Each shard gets a part of the leader's memory. |
| [A generator's recipe files had no total](recipe-total.md) | Hard links made one file count for nothing 400 times. |
| [A platform for each step](unknown-platforms.md) | The leader's work grew with the platforms that a recipe named. |
| [A large message counted as silence](large-messages.md) | Streams carry pieces, and the hello has no reports. |
| [One bad builder used up a step's tries](bad-builders.md) | A repeat on one builder does not count while another is untried. |
| [Images that kept a build from ending](changing-images.md) | Restarts have bounds on their number and their waiting, and can go to a large builder's image. |
| [Kept slots that never yielded](kept-slots.md) | They go to a user who holds fewer. |
| [A starved builder was taken for dead](starved-builders.md) | The leader asks whether the machine acknowledges packets. |
| [An upload was taken to a link that was no quicker](measured-links.md) | The other link is measured first. |
| [A check forgot a difference](check-differences.md) | The ledger notes each differing rerun in the builds that waited for it. |
| [Lists of steps](listings.md) | A list is whole or an error, and is sent in batches that fit. |
| [Large failures](large-failures.md) | Names in failures are cut and counted, so a result always fits in a fact. |
| [Recursions](recursions.md) | Each recursion whose depth a user decides is a loop or has a bound. |
| [Many timelines](many-timelines.md) | Answers about whole builds wait for memory. |
| [Keeping going](keep-going.md) | Every kind of failure is reported once, for the build's last images. |
| [A deposed leader](deposed-leader.md) | Status goes by terms and followers, and `why` by a failed run's observations. |
| [Limits by the recipe](limits-by-the-recipe.md) | Memory and content are counted the same whatever is cached. |
| [Merges in a turn](merges-in-a-turn.md) | A turn ends by what its merges made. |
| [Steps on pages and in logs](step-pages.md) | The leader adds what the ledger does not know of a step. |
| [Nesting went by the first route](nesting-by-first-route.md) | The longest route now counts. |
| [A step that stalled its builder and then failed ran for ever](doubted-failures.md) | A failure that is not believed counts as a lost builder. |
| [A builder that no lease could reach kept getting them](undelivered-leases.md) | It must first answer a padded message. |
| [A healed builder stayed out for minutes](long-probation.md) | Its rest ends at 80 s. |
| [The simulator excused `builder_lost` after any five leases](simulated-losses.md) | It follows what became of each. |
| [The guard against crashes could end a sound build](bystanders-of-crashes.md) | A verdict takes a death in the build's own turn, with no other build at work. |
| [A kill for lack of memory within `memory_bytes` left no record](unrecorded-deaths.md) | It counts if the scheduler held more than was left, and the kernel has killed since. |
| [On an overloaded machine, a fault of one link cost more than 5 s](links-under-overload.md) | Overload does not excuse what the kernel sees of a link. |
| [A step that its builder repeated looked stuck](repeats-look-stuck.md) | The builder tells of each further run. |
| [Outputs outlasted their receipts for ever](outdated-receipts.md) | The build ends after five such tries. |
| [A starved builder holds builds for minutes](starved-builder-holds-builds.md) | The step gets a backup. |
| [The first step on a slow builder](first-step-on-a-slow-builder.md) | A lone overdue run got no backup unless its step had run three times. |
| [A failover forgot the stops of a step in line](stops-forgotten-in-line.md) | The ledger has the count before the stop. |
| [A builder was kept twice, and the leader crashed](builder-kept-twice.md) | A step starts in the room that it has made. |
| [A rerun has no log](rerun-has-no-log.md) | The last rerun's log lies beside the entry. |
| [Neighbours got a step killed three times](killed-by-neighbours.md) | Its last try has a builder to itself. |
| [A check that joined late](late-joiner.md) | The builder hears who joins its rerun, so the next leader knows whom a difference fails. |
| [Listing past a limit](listing-past-a-limit.md) | A query that meets a limit sooner than the build did gives an error. |
| [A released builder's scratch](released-scratch.md) | It is known by its layout, and deleted. |
| [Merges by the walk](merges-by-the-walk.md) | At the limit, a build is counted again link by link. |
| [Directories at once](directories-at-once.md) | Only one merge or reference can be past the bound. The rest take turns. |
| [A conflict in a deferred merge](conflict-in-a-deferred-merge.md) | `--keep-going` makes the merges that nothing took. |
| [One scheduler's `cache_unavailable`](one-scheduler-gives-up.md) | Another scheduler tries before the build fails. |
| [A builder that was cut off kept its image current](cut-off-image.md) | A sound builder of any image counts against it. |
| [Steps for an old image ran on](old-image-steps.md) | A restart withdraws them all. |
| [One change of an image counted as 32](one-image-change.md) | The leader hears of the change before it gets the steps back. |
| [An evicted build forgot its failures](evicted-failures.md) | They outlast the evaluation. |
| [Reruns after a failover](reruns-after-failover.md) | A failed check listed an earlier leader's reruns as cached. |
| [A new leader took an old giving up as final](giving-up-without-a-leader.md) | One early in a term counts for nothing. |
| [A failover shortened a check's message](difference-after-a-failover.md) | The record holds it. |
| [`steps` can gain lines later](steps-grow-later.md) | A list that depends on missing content is stored when first asked for. |
| [A page never showed the first error](first-error-never-came.md) | It asks again. |
| [A failed step lost its log](log-of-a-failure-lost.md) | The builder waits while the upload moves, and briefly on a cut link. |
| [Old entries came back](old-entries-return.md) | The rise of the protocol lays a floor under the behaviour. |
| [The protocol rose beside a rebooting builder](rise-beside-a-rebooting-builder.md) | It waits for all that `status` lists. |
| [New fields reached old nodes](new-fields-reach-old-nodes.md) | A builder passes over handling, and any other unknown field is refused. |
| [Sealing followed the defaults](sealing-follows-the-defaults.md) | Its list of omitted variables never grows. |
| [Rules could change without a gate](ungated-rules.md) | A test compares the states of two releases. |
| [A restart of the only builder failed builds](restart-of-the-only-builder.md) | A builder that finishes its steps is busy. |
| [A build swung between two images](swinging-between-images.md) | It goes only where all its known needs are met. |
| [A canary passed on old builders](canary-on-old-builders.md) | It never moves to an earlier behaviour. |
| [A seed's replay ran nothing](replay-of-no-seeds.md) | Shares of the seeds round up. |
| [The judge knew one image](judge-knew-one-image.md) | A check's difference may be of an earlier one. |
| [A test counted background syncs](background-syncs-counted.md) | It leaves out the index's. |
| [Builds that never rest](builds-that-never-rest.md) | A build that lacks room is awaited for 10 s. |
| [A shared step kept the first build's handling](first-comers-handling.md) | Attempts and priority come from those that wait now. |
| [A failover between two attempts started their count again](attempts-after-a-failover.md) | The ledger has the count, and each build's failure. |
| [A hungry step failed while a larger builder was briefly away, or had another image](larger-builder-overlooked.md) | It now needs more than the builder that it used up. |
| [`step_memory_bytes` failed steps that were within it, or that another builder could run](step-memory-bytes.md) | The leader did not know that bound. |
| [A leader without descriptors](leader-without-descriptors.md) | Connections that only wait are sent away. |
| [Tests could skip in CI](silent-skips.md) | One test demands what they need. |
| [Two runs of bazelrc refused each other](bazelrc-at-once.md) | They take turns. |
| [`wait` removed other recipes' reports](wait-removes-other-reports.md) | It goes by the record's recipe file. |
| [Two images with one tag](two-images-with-one-tag.md) | They are refused. |
| [`attest` failed for a pinned build that no longer fitted in memory](attest-evaluates-a-pinned-build.md) | The listing has images and sealers. |
| [`--reports` removed a user's directory](reports-remove-a-users-directory.md) | It goes by the content too. |
| [A file of events was replaced](events-file-replaced.md) | It is emptied in place. |
| [An upgrade dropped a pinned report](upgrade-drops-a-pinned-report.md) | Earlier builds keep their reruns. |
| [`attest` was quadratic](attest-was-quadratic.md) | It asks by name and id. |
| [A test of the tracer could hang](early-sigcont-in-a-test.md) | It waits for the stop itself. |
| [A builder kept every version of a large directory](builder-keeps-large-directories.md) | Light and heavy generations turn together. |
| [The leader kept the failures of builds that were asked about](views-keep-failures.md) | A view is weighed with them. |
| [Each waiting client cost the leader memory for every waiting step](followers-copy-wants.md) | Followers share one index. |
| [`--keep-going` ended in silence after about a hundred failed compiles](keep-going-ends-early.md) | Observations no longer count. |
| [A merge that was too deep blamed `memory_bytes`](deep-merge-blames-memory.md) | It names its own limit. |
| [A builder kept every image that it had run in memory](builder-keeps-every-image.md) | A root's inodes hold no tree. |
| [A scheduler kept every step's list of outputs](memo-keeps-lists-of-outputs.md) | Long lists lie in a table that weighs them. |
| [Questions did not count against `memory_bytes`](questions-are-not-counted.md) | Heavy ones take turns. |
| [A build could pass cold, and exceed a limit as a hit](hit-exceeds-a-limit.md) | One listing always fits. |
| [An input that was larger than the builder's disk gave `builder_lost`](input-larger-than-builders-disk.md) | Compare before fetching. |
| [A report that was larger than the cache's room repeated its step](report-larger-than-the-cache.md) | A full cache repeats no step. |
| [A workspace generator failed just below the longest path](workspace-generators-longest-path.md) | The sealer's directory counted. |
| [`why` failed for a step with a very long list of outputs](why-on-a-long-list-of-outputs.md) | The answer leaves the outputs out. |
| [A leader held all observations of failures, and all past events for a late client](leader-holds-observations-and-events.md) | Bounds where they arrive. |
| [Many caches in memory weighed less than they kept](caches-weighed-too-little.md) | Weights are compared with the heap. |
| [Steps got backups though no builder was at fault](needless-backups.md) | A few votes, or one stall, made a straggler. |
| [With several cells, steps got backups though they were slow everywhere](backups-across-cells.md) | Lateness was compared within one cell. |
| [Beside a very large build, a failover left steps that nothing could stop](adopted-steps-without-an-owner.md) | A lease now names a build. |
| [Pacing cost a batch build its turn, and its tenth](pacing-cost-a-turn.md) | No slack while slots are contested. |
| [A deposed leader denied a step that `steps` had listed](answers-of-a-deposed-leader.md) | insight asked no majority |
| [`steps` called reports lost when the cache was only silent](silent-reports-called-lost.md) | an error was dropped |
| [A successful build could not be listed while the cache was full](queries-need-room.md) | its list had to be stored first |
| [A revoked builder's step went on](revoked-builders-step.md) | only the leader ended a lease |

## Bugs in commands and tests

| bug | cause or cure |
| --- | --- |
| [`get` replaced a directory](get-overwrites.md) | It checked one path, and wrote another. |
| [`get` wrote a link as a file](get-links.md) | A digest does not say what it is. |
| [`-o` deleted through a mount](output-through-mount.md) | An old output that holds one is not replaced. |
| [A digest from another disk](digests-across-disks.md) | Digests are remembered within one mount. |
| [`up` overwrote a user's key](up-overwrites.md) | It refuses files that it did not write. |
| [A node deleted an operator's directories](node-deletes.md) | A directory is marked before its names are used. |
| [`up --restore` left out content](restore-drops-caches.md) | It refuses while a directory would go unused. |
| [Revoked credentials came back](revocations-after-overrule.md) | Cache nodes tell the schedulers. |
| [A builder kept its last cluster's members](builder-keeps-old-members.md) | Its mark names the cluster. |
| [Commands under sudo locked a node out](root-takes-nodes-files.md) | Root keeps a file's owner. |
| [A step of the installation failed](install-step.md) | It opened a private file as another user. |
| [`--local` hung](local-hangs.md) | It waited for an operator. |
| [`up` after a revocation](up-after-revocation.md) | It issued void credentials. |
| [The tests changed the system image](suite-changes-image.md) | gdb wrote under `/usr`, and tests skipped unseen. |
| [Open: a rollback that nobody sees](unseen-rollback.md) | No design can tell it from a restart. |
| [A test wrote its depfile to `/d`](depfile-at-the-root.md) | A dash is part of a variable's name. |
| [`-o` left empty files after a loss of power](outputs-after-power-loss.md) | Each file is synced before the renames. |
| [`revoke` voided nothing after a loss of all disks](revoking-again.md) | A generation holds the time. |
| [A new signing key locked its admin out](revocations-under-a-new-key.md) | A revocation names its key. |
| [`add-scheduler` failed on a bucket](scheduler-beside-a-bucket.md) | It copied a cache node's setting. |
| [`clean` made sources of outputs](clean-makes-sources.md) | A removal counted as making. |
| [A held edge forgot some looks](held-edge-looks.md) | Files that it only asked about, and those beside the project. |
| [`quarry ninja` trusted a stat](ninja-trusts-a-stat.md) | Another disk or a mapping hid an edit. |
| [A link's digest could not be fetched](ninja-link-digest.md) | Nobody stored its target's name. |
| [A copy collected the original's bucket](copy-collects-the-bucket.md) | With a bucket, `up` lets no copy elect by itself. |
| [A restore dropped the bucket](restore-drops-the-bucket.md) | It set aside the record that guards against that. |
| [A moved member stayed at its old address](moved-members.md) | A move makes no new revision. |
| [A killed `restore` blocked its repeat](killed-restore.md) | It never marked the directory. |
| [One more node did not end a full cache](advice-for-a-full-cache.md) | The manual's advice was wrong. |
| [Edges before an action](edges-before-an-action.md) | They ran again after it, or missed its change of a source. |
| [A regeneration made sources of outputs](regeneration-adopts-outputs.md) | It makes ninja's log anew. |
| [A held edge can miss an edit](held-edge-unseen-inputs.md) | Nobody saw what it reads. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A test's node found its port taken](ports-of-a-test-network.md) | The claims ended with `up`. |
| [A build that was cut short unguarded later edges](interrupted-rerun-unguards.md) | New times made them due for ninja. |
| [Three fixes to `quarry ninja` had faults](ninja-fixes-reviewed.md) | A trial's manifest, a shared depfile and a clone. |
| [A second configuration was refused](configurations-share-a-file.md) | Another manifest's edges were no makers. |
| [A broken hard link came back](translation-broken-link.md) | An equal copy counted as no change. |
| [A cache node with the wrong bucket could stay in service](wrong-bucket-unnoticed.md) | It asks until a peer agrees, and `add-cache` compares too. |
| [`remove` did not say that a node lacked room](no-room-for-its-share.md) | A node tells when its repair is refused room. |
| [`update-files` could undo a renewal](update-undoes-a-renewal.md) | Edits lock the file. |
| [An interrupted `up --restore` could not be repeated](interrupted-restore.md) | A file records that it has begun. |
| [A slow write to a bucket seemed stalled](slow-bucket-writes.md) | The kernel held what seemed sent. |
| [After an interrupted build, `install` kept the old program](old-times-skip-install.md) | New bytes kept an old time. |
| [A build of some targets left later edges due for ninja](unreached-edges-are-due.md) | They then ran with no guard. |
| [Builds that rewrite one source refuse each other](rewritten-by-another-build.md) | The change passes for an edit. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A header that CMake no longer copied stayed](dropped-copy-stays.md) | Only its source's path named it. |
| [One configuration removed the other's files](other-configuration-loses-files.md) | Its edges passed for gone. |
| [A push to a repository on disk failed builds](push-to-a-bare-repository.md) | Its files passed for sources. |
| [A translated `tar u` added files again](translated-tar-update.md) | It is refused. |
| [Non-voters were counted as voters](non-voters-counted.md) | One could fail a sound build, or keep a crashing one from ending. |
| [A second configuration failed on a patched project](configurations-patch-one-project.md) | The patched file passed for a leftover. |
| [The build after a refusal overwrote the edit](second-build-forgets-a-refusal.md) | The refusal's line in ninja's log dated the edit. |
| [An install as root left a directory that the user could not use](install-as-root.md) | Reruns made its files root's. |
| [A directory that the user may not enter counted as empty](closed-directory-counts-as-empty.md) | Every failed look counted as absence. |
| [A read-only directory broke the undo](undo-in-read-only-directories.md) | Only root could move its files. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A held edge missed a change of a listed input](held-edge-remade-input.md) | Nobody had seen it read that. |
| [A rejected result left its edge due for ninja](rejected-result-unguards.md) | A whole round was taken out of the log. |
| [Without times of birth, ninja's files pass for sources](no-times-of-birth.md) | The main sign is missing. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A failed run lost its edge's marker](failed-run-loses-its-marker.md) | The next run then destroyed an edit. |
| [A killed build left a launcher](launcher-outlives-its-client.md) | Go's scheduler waited for a `vfork`. |
| [A file that ninja had written again passed for an edit](ninjas-files-pass-for-edits.md) | The build was refused needlessly. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A kill made the next build refuse](kill-after-a-rerun-refuses.md) | The run's record was not saved. |
| [An undo acted through a link](undo-through-a-link.md) | Old files landed in the user's directory. |
| [A stopped rerun left compilers that spun](stopped-rerun-leaves-compilers.md) | They had process groups of their own. |
| [Only the bytes of a generated file counted](generated-file-only-bytes.md) | An archive kept an old owner or capability. |
| [A file that an always-run edge marks is made in every build](marked-file-is-made-again.md) | No old mark may stay. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A nested build kept old objects](nested-build-keeps-old-objects.md) | Its `make` did not know what had changed. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A nested build was refused after a turn of ninja](nested-build-after-ninjas-turn.md) | Its files passed for stale, or for edits. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A nested build with a version in one object is refused](nested-build-with-a-version.md) | The object is stale, and lies among the sources. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [Three fixes removed edits, and one let a stale object pass](fixes-removed-edits.md) | Reruns, tries and the warden kept no copy. |
| [An undo removes an edit that was saved during the run](undo-removes-an-edit.md) | A failed rerun now keeps a copy. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A file from ninja's time was hidden](file-from-ninjas-time-is-hidden.md) | It passed for an edge's leftover. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A needless rerun harmed more than plain files](reruns-harm-beyond-plain-files.md) | Hard links, disks and directories had no guard. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [A held edge missed three kinds of change](held-edge-misses-three-changes.md) | Its output stayed stale. |
| [A new `GIT_TAG` was refused](new-git-tag-is-refused.md) | The clone script had changed. |
| [A hard link passed for the generator's file](hard-link-passes-for-the-generators.md) | It has its source's birth. |
| [A nested ninja or `tar u` took unchanged files for new](translated-noted-times.md) | Files keep the times that were written down. |
| [Translated edges missed two limits](translated-low-limits.md) | Low limits on open files and processes are handed on. |
| [Translated hard links were none, or half](translated-hard-links.md) | An overlay tells the names of an input apart. |
| [A search by way of a link took another header](translated-search-by-a-link.md) | Outside a step, the translation refuses it. **Superseded** by [translating without guesses](../translation-without-guesses.md). |
| [A script passed for a plain compiler](translated-compiler-script.md) | Its removals and modes are now handed on, as are a compiled wrapper's. |
| [The translation misread the shell's text](translated-shell-text.md) | Outside a step it follows variables and scripts, and takes sound calls again. **Superseded** by [translating without guesses](../translation-without-guesses.md). |
| [A pasted `__TIMESTAMP__` got the wrong time](translated-pasted-time.md) | A compile asks its preprocessor whether it needs the dates. |
| [A translation filled holes, and kept a directory's date](translated-holes.md) | A sparse file stays sparse, and a compile dates its directory. **Superseded** by [translating without guesses](../translation-without-guesses.md). |
| [A cluster that was down changed CMake's answers](cmake-probe-without-cluster.md) | Every `try_compile` goes to real ninja. **Superseded** by [ninja's rules](../ninja-rules.md). |
| [`--local` inside `--local` waited for ever](nested-local.md) | The inner command shares the outer one's cluster. |
| [A new key left a build's files in the old folders](new-key-leans-on-old-folders.md) | On a bucket, a build that outlasts a restart stamps all that it uses. |
| [A hung disk deafened a node](hung-disk-deafens-a-node.md) | It hears of revocations, and goes by force. |
| [`join` on a full disk spent the token](join-on-a-full-disk.md) | It tries a write first. |
| [Unreadable only copies were lost in a removal](unread-only-copies.md) | First scans and drains wait for them. `cat` calls them unavailable. |
| [A drain counted nodes that could not write](drain-beside-useless-nodes.md) | It is refused. |
| [`-o` deleted sources, or stopped halfway](outputs-over-sources.md) | It refuses first. |
| [A killed `--local` build ran again](abandoned-local-builds.md) | The next command cancels it. |
| [The fifth version's wrong entries stayed in use](sixth-protocol.md) | The protocol is 6 and the behaviour 2, at the cost of one stop and one cold build. |
| [The sixth version's wrong entries would have stayed in use](seventh-protocol.md) | The protocol is 7 and the behaviour 3, at the same cost. |
| [A build reran a kept step while cache nodes changed](rerun-while-caches-change.md) | A build looks again before a rerun, and before failing for one. |
| [The test of released data failed when a stored port was in use](stored-ports.md) | Cache nodes take the new key before their addresses change. |
| [Three packages' tests failed on an overloaded machine](tests-at-load-400.md) | One race in a test is mended. The rest is put down to the load. |
| [A marked script passed on any failure](mark-matched-itself.md) | Its symptom was found in the mark itself. |
| [A node that the fourth version drained is still waited for](drained-by-the-fourth-version.md) | Open: nothing stored tells its drain from one that never ended. |
| [A new signing key was refused after a drain](new-key-after-a-drain.md) | `cluster init --members` carries the list over. | (replaces the present row)
| [A system file is written through a mapping](mapped-system-files.md) | Each read is checked, on builders with FUSE. |
| [Partly open: times, owners and locks of system files](system-times-and-locks.md) | Without FUSE, times are in the image, and each cell has its own overlays |
| [How a builder was started changed results](builders-start.md) | The hard limit on the stack is in the image. Steps get a plain personality and no other groups. |
| [An unobserved run was a wrong hit, and Rust ran twice](borrowed-looks.md) | It depends on all inputs, and most ends of children are no risk. |
| [A cut transfer failed a sound step](cut-fails-a-step.md) | A failure too runs again unobserved. |
| [A kill was taken for the sweep](kill-taken-for-sweep.md) | The supervisor first looks at who is dying. |
| [A test's slowest link stood still](crawling-link-stood-still.md) | It now has small packets. |
| [A copy of a growing file was refused](growing-file-refused.md) | The overlay first renews its size. |
| [Sixty listings filled the leader](many-askers.md) | Readers share a large record, and waiters its encoded result. |
| [A long answer on a slow link was given up, or begun again](slow-answers.md) | The kernel's count of bytes shows that it moves, and stand-ins that are no quicker are called off. |
| [Partly open: a transfer stayed on a slow way](slow-way-kept.md) | Stand-ins that are somewhat quicker stay, and an answer leaves a link that drops packets. |
| [A distant leader did not give way after a failover](distant-leader-stays.md) | Distance passed for a link that is full of work. |
| [A portable result held a part of its path](portable-part-of-a-path.md) | A second run at another path. A test for one name has no fix |
| [Partly open: memory that no process maps escaped the limit](unmapped-memory.md) | Open memfd files and System V segments count. |
| [`wait -o` deleted sources](wait-replaces-sources.md) | Where a source may lie, only an unchanged earlier output is replaced. |
| [Cancelling erased a build's failures](cancel-forgot-failures.md) | The leader adds those that it knows. |
| [An early failure ended the critical path](timeline-of-lost-failures.md) | A step whose end is known comes first. |
| [A banner moved the chart under a test's mouse](banner-moved-the-chart.md) | The test pins the chart. |
| [A forgery needed a job that the run had not drawn](forgery-needed-a-flawed-job.md) | It forges the failure too. |
| [A signal for another process made a step run twice](signal-after-the-end.md) | A signal after the step's end does not count. |
| [A stopped relay cost 40 s](stopped-relay.md) | A relay's acknowledgements count only while every voter speaks. |
| [`builds` listed a build twice](reused-key-listed-twice.md) | A row must match its record's index. |
| [A clock that was set back had outputs collected](clock-set-back-collected-outputs.md) | Ledger indexes tell which builds are older than the process. |
| [Two commands dropped settings](dropped-settings.md) | `add-scheduler` copies them, and `join --replace` keeps addresses. |
| [One machine's clock locked users out](one-machines-clock.md) | A refusal also needs time that nodes have counted. |
| [A build waited beside an idle builder](idle-builder-spared.md) | A starved builder is spared only until a step has waited 40 s. |
| [`steps` came in several orders](steps-order.md) | It sorts by name and id. |
| [Questions failed at once without a cache](questions-without-a-cache.md) | They ask again for 60 s, and exit with 69. |
| [A script took an old `ready` for the new one](stale-ready-line.md) | It must remove the old log first. |
| [Faults found by trying reports, images, pins and events](tests-and-releases.md) | Seven in the product, and what held. |
| [Faults in speculation, a site's cache and an upgrade](guesses-sites-and-upgrades.md) | A guessed run fails no build and gives up its memory first, `join --replace` keeps `site_cache`, and the runbook upgrades gateways. |
| [`--reports` deleted files through a link or a mount](reports-delete-sources.md) | One guarded writer. |
| [`--events` emptied a source](events-empty-a-source.md) | It was opened before sealing. |
| [`--reports` replaced a part of an output](reports-over-outputs.md) | A command spares what it has written. |
| [A crashed test kept the earlier run's passing report](stale-reports.md) | Earlier reports are removed. |
| [A killed `-o` left half an output](killed-output-becomes-a-source.md) | Locked scratch directories, and a sweep. |
| [`-o` lost a late edit](edit-lost-during-output.md) | Exchange, then hash. |
| [A loss of power took `-o` back](output-lost-with-power.md) | Directories were not synced. |
| [`bazelrc --dir` replaced a user's key](bazelrc-replaces-a-key.md) | It had no guard. |
| [`--redo` overwrote edits of an edge's other files](redo-overwrites-edits.md) | They are copied first. |
| [A build succeeded while its events had a failure](told-failures-forgotten.md) | A failure is recorded before it is told. |
| [Events left out steps that ran](events-lose-steps.md) | Reruns were counted as runs. |
| [A step could end after the one that needed it](events-out-of-order.md) | No leader tells of a step that ends between two. |
| [`attest` misnamed a step's image](attest-misnames-the-image.md) | It read references, and not resolved steps. |
| [`attest` omitted the builder that sealed](attest-omits-the-sealer.md) | `steps` leaves out sealers. |
| [`attest` altered names](attest-alters-names.md) | It refuses. |
| [`put oci:` refused sound images](oci-sound-images-refused.md) | It was stricter than the specification. |
| [The dashboard gave false figures](dashboard-false-figures.md) | Each was the nearest at hand. |
| [`why` compared a step with another of its name](why-blames-another-step.md) | Builds record their recipe file. |
| [`steps` listed an incomplete directory with no warning](unproved-listing.md) | The leader says when it has presumed. |
| [Pinned content in a late directory stayed on one disk](late-directory-not-handed-over.md) | lost pins are renewed when a cache node starts |
| [A restore into files from `init --members` got no leader](restore-with-changed-members.md) | refused by name |
| [A failed build's pin was `lost` though nothing on its list was gone](pin-lost-with-nothing-gone.md) | The build had passed a collected recipe from memory. It now starts again |
| [Each difference wrote a build's failures again](differences-rewrite-failures.md) | A record is stored without its told failures |
| [A shared step runs again if its owner ends during a failover](owner-ends-in-a-failover.md) | Open. A lease names one build. |
| [A gateway's users could take all its descriptors](gateway-without-descriptors.md) | Its handshake keeps the last eighth, as a gate does |
| [A stalled reader of a job's log defeated `--cancel-on-exit`](stalled-log-reader.md) | only the events' writes were bounded |
| [After a renewal, a build uploaded keys that still worked](build-uploads-an-earlier-key.md) | keep hashes of earlier keys |
| [A gateway that refused every new user said that it was ready](full-gateway-is-ready.md) | readiness ignored descriptors |
| [In a failover, `bazelrc` passed over the office's gateway](bazelrc-in-a-failover.md) | it took the first that the leader heard |
| [Go's cache mixed two compilers of one version](go-mixes-two-compilers.md) | the key has the toolchain's digest |
| [Go failed without a credential](go-fails-without-a-credential.md) | it serves the local caches |
| [A build uploaded a copy of its user's key](build-uploads-a-copy-of-the-key.md) | what is sent is searched for the key |
| [Pins filled an office's link](pins-fill-an-offices-link.md) | an outlook has only what changed |
| [A stalled reader of events defeated `--cancel-on-exit`](stalled-events-reader.md) | writes ignored the interrupt |
| [A slow link turned the site's cache off](slow-link-turns-the-site-cache-off.md) | one of many races won by chance |
| [`bazelrc` passed over an office's gateway](bazelrc-passes-over-the-offices-gateway.md) | it goes by `site_cache` |
| [A build can upload a key that the client does not recognise](keys-that-go-unseen.md) | open |
| [Go failed under `gocacheprog` without `HOME`](go-without-a-home.md) | it needed the user's cache directory |
| [Schedulers and cache nodes were ready while they refused every connection](ready-without-descriptors.md) | only the gateway had the check |
| [Three tests of stalls failed on a busy machine](tests-of-stalls-under-load.md) | the tests were wrong |
| [A hit reports an object that has rotted in the bucket](rot-in-a-bucket.md) | no fix is possible |
| [Nodes and clients of the last release keep its bugs](last-releases-bugs.md) | no fix is possible |
| [Some cached values passed for the user's choices](values-that-pass-for-choices.md) | refused if the clock, an earlier run or a removed file can have left them |
| [A project's own `test` target passes without a test](own-test-target-without-tests.md) | fixed |
| [A mark hid an edit of a source that another rule names](mark-hides-another-rule.md) | fixed |
| [In cells of one or two slots, shares miss the tenth](shares-of-tiny-cells.md) | open |
| [Guessed steps use only the spare slots of their own cell](guesses-stay-in-their-cell.md) | open |
| [With several cells, a step failed for memory that another builder had](memory-across-cells.md) | fixed |
| [One build tries the URLs of only one fetch of a file](two-lists-in-one-build.md) | fixed |
| [A Go source that is a link out of the project](go-link-out-of-the-project.md) | refused by name |
