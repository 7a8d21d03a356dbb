# Journal

Each file records one design decision: the problem, the options with their figures, the choice, and the wrong guesses. The reports of single bugs are in [bugs](bugs/README.md).
A file tells how things stood when it was written. The [manual](../README.md#manual) describes the product as it is now,
and a decision that a later one has overturned is marked **superseded**.

## Recipes and the client

| decision | outcome |
| --- | --- |
| [The form of a sealed recipe](sealed-recipes.md) | Pages, cut by the hash of step names, so that one edit changes a page or two. |
| [A recipe whole, or in pages](recipe-storage.md) | Both were built. Pages halve a small build's time, and the leader needs 208 MiB in place of about 3 GiB. |
| [Sealing the next commit's recipe](sealing-again.md) | A builder remembers sections of the last one. 40,000 steps take 10 ms, down from 118. A sample prepares a builder for its first. |
| [A step's own image](own-images.md) | It is an input at a path of its own, and its step stands in line in every pool that could run it. |
| [Fields that are no part of an identity](handling.md) | They travel in front of the command, and identities skip them. |
| [Hashing a checkout](scanning.md) | Each thread has its own table of file descriptors, so more threads cost little more CPU. A digest is remembered only if no write can go unseen. |
| [A recipe that lists every header](repeated-references.md) | Repeated references are kept once, and pages are written again on demand: a quarter of the CPU, and under 1 GiB. |
| [Leaving out what git ignores](ignored-files.md) | The index spares git the tracked files, and it judges the rest after they are listed. |
| [Git's answers for a translated project](git-answers.md) | A stand-in gives stored answers, or fails the step. An outline of the history lets git describe it. |
| [The look for a keyed build's sources](keyed-builds.md) | It runs beside the scan, and asks one node about each blob. |
| [One question for an upload's marks](one-question-for-an-upload.md) | Reverted, since slow links paid for it. The scan goes depth first, and the rest of a client's time is at the floor. |
| [A key that starts a new build](building-again.md) | A row names the key's present build, and a random number keeps one command to one build. |
| [Any target from one recipe](daily-work.md) | The client derives a recipe whose generator has a goal. All goals share their edges. |
| [Tests that wait only for what they need](daily-tests.md) | The client goes in rounds. A test gets all that can be built, and a chosen one reports what it has looked for. |
| [Following the leader](client.md) | A client listens to every scheduler and believes the highest term. Every call is safe to repeat. |
| [Starting a cluster on one machine](local-cluster.md) | A dead node's port stays reserved by a UDP socket, and a node locks its directory itself. |
| [Reports](reports.md) | One directory for each run, and a row for each rerun. |
| [Successors for steps that do not repeat](unreproducible-steps.md) | A proved loss makes the entry lapse, and the build is evaluated anew. |
| [Stored content and pins](stored-content-and-pins.md) | A pin holds the horizon at its last renewal. |
| [The gateway](gateway.md) | An action is one want, and hits rest on a short lease from the leader. |
| [Go's build cache](go-cache.md) | An index in a gateway's memory, which only trusted roles write. |
| [One guarded way to write a user's files](users-files.md) | Every command's writes pass one guard, and lose no late edit. |

## Evaluating and dispatching

| decision | outcome |
| --- | --- |
| [The parts of the dispatcher](dispatcher-parts.md) | Seven layered types in one package, each of which knows only those below it. |
| [Owners beside the shards](owners.md) | Wants, events and timings go past the leader, and cells push what has changed. A Day's added p99 fell from 1.6 s to 0.4. |
| [The ledger's loop: decoding ahead](decoding-ahead.md) | Entries are decoded and looked up while the disks sync them. A step takes the leader's loop about 11 µs. |
| [When builds leave an evaluator](moving-builds.md) | Death takes all of them. From one that lives, they go only as fast as another has room, and an overload moves none. |
| [One line at each evaluator](the-line.md) | Large builds wait before they cost anything, in order of age. Turns by user made each ten times as dear. |
| [More builds than the schedulers can carry](overload.md) | A window of unfinished builds was enough for short runs, and collapsed in a long one. It is gone. |
| [Admitting builds by the line](admission.md) | The leader refuses while the chosen evaluator's line is overdue, and then paces by the rate at which it drains. |
| [Late copies of a request](late-copies.md) | The leader turns away a copy that a later one has overtaken. |
| [A leader whose disk is slow](slow-disks.md) | It hands over after five seconds of slow syncs, if another scheduler's disk is five times as quick. |
| [Cells: the seams](cells.md) | The leader, the owner of builds and a cell exchange only messages, each of which waits for the ledger. |
| [Several cells](several-cells.md) | Any scheduler hosts cells, which lend each other builders. A change of their number is a failover of all of them. |
| [One job for each scheduler](jobs-of-schedulers.md) | In a group of five or more, those that host cells evaluate nothing. A host hears of each commit at once. |
| [The way to 174 builds a second](beyond-forty.md) | Every scheduler applies every result, which ends at about 30. The trace must be divided as the cells are. |
| [Evaluating a build](evaluator.md) | Each build is evaluated alone, and builds meet only at identities. No graph is stored. Its holding back of wants is **superseded** by [stating them all](stating-wants.md). |
| [Who evaluates](who-evaluates.md) | The leader, while followers keep their memory warm. **Superseded** by [evaluating on every scheduler](evaluation-shares.md). |
| [Evaluating on every scheduler](evaluation-shares.md) | Three schedulers evaluate 2.6 times what the leader alone does, and keep their builds through a failover. Builds are refused by the wait that a newcomer would have. |
| [Monorepos of other shapes](other-shapes.md) | A reference that many steps share is followed once. Eight million selections take 0.25 s, down from 1.97. |
| [Many cold builds at once](cold-storm.md) | The leader remembers which steps are absent, and large builds give up their timings. Its memory halved. |
| [Cheap waiting builds, and storms](waiting-builds.md) | A waiting build holds no page. Scattered edits cost a third as much. Its following and its windows are **superseded** by [stating all wants](stating-wants.md). |
| [Pages that differ only in their sources](page-variants.md) | Such a page shares the bytes and the index of an earlier one. |
| [Restarting with 2,000 builds in flight](restarting-with-many-builds.md) | Builds that started together pushed each other's pages out. It now takes about half the CPU. |
| [Every build states all its wants](stating-wants.md) | A want takes about 100 bytes, so no build follows another or holds wants back. A rebuild wants its longest steps first. |
| [Wants before the walk](leads.md) | A build walks first towards what has changed, or takes longest. An edit's first want leaves after 1 ms, down from 24 to 38. |
| [Starved clusters](starved-clusters.md) | Overload looked like a dead or slow builder, and steps ran twice. Signs of overload now lengthen the patience. See also [starved builders](bugs/starved-builders.md). |
| [Large merges](large-merges.md) | Changes are spliced into a large directory, and a chain of merges is merged once. 27 s became 0.7. Builders count, compare and seek only what a step adds. |
| [Which step runs first](step-order.md) | The longest remaining path, with durations kept by step name. A rebuild took 5 s in place of 7. |
| [Where a step runs](placement.md) | A step with a large input prefers a builder that has staged one like it. That took 0.6 s off the median build. **Superseded** by [one estimate](one-estimate.md). |
| [One estimate, and fetching ahead](one-estimate.md) | Trees in demand are kept current on enough builders, and wide steps book a builder early. Day's p99 fell from 8.8 s to 3.7 s on the same farm. |
| [Pacing a rebuild](pacing.md) | Steps with slack start at an even pace, since a rebuild's burst filled every processor for four seconds. **Superseded** by [one urgency](urgency.md). |
| [Fair shares of the processors](processor-shares.md) | A large build's steps run at a lower priority. Small builds gained little, and the large one 14%. |
| [Limiting mounts beside a large build](hog-turnstile.md) | Built and dropped. It gained nothing once most steps needed no mount. |
| [Telling a frozen builder from a busy one](silence.md) | A late builder gets work last, and loses its steps after 4 s. A limit of 1.5 s ran steps twice. |
| [Limits and full disks](limits.md) | Memory is asked for before it is used, and generators that branch without end meet stated limits. |
| [Priorities, preemption and superseding](priorities.md) | A line for each priority. Superseding needs no fact. |
| [Stopping steps for fair shares](stopping-for-shares.md) | A starved build takes a share by stops. Builds finish in turn, and next attempts go elsewhere. |
| [One order for steps that cannot be stopped again](order-of-unstoppable-steps.md) | All cells sort them by priority and ticket, and none overtakes its like. |
| [Builders that are taken away](spot-builders.md) | Announced losses do not count, and halving parts lost steps. |
| [Stragglers and backups](stragglers.md) | Runs are compared with their likes, and doubt goes against a backup. |
| [Comparing builders with each other](comparing-builders.md) | A straggler is far slower than the median builder, so overload neither makes nor hides one. |
| [Critical steps avoid crowded hosts](crowded-hosts.md) | Stolen processor time, full processors and stalls are one more term of placement's estimate. |
| [The last steps of a herd](herds.md) | Builds share bookings, and a bulky step gets a core of its own. |
| [Kubernetes](kubernetes.md) | Plain manifests, checked against an API server only. |
| [Placing steps by memory](memory-for-steps.md) | Declared memory is a need, and learnt memory a guess. |
| [Admitting builds that need no slot](admitting-hits.md) | A build is evaluated before it is refused. |
| [Speculation](speculation.md) | A guess is a recipe of its own, whose steps take only spare slots. |
| [One urgency for each step](urgency.md) | Steps start within their slack, and sooner while there is room. |
| [Wants at 40 builds a second](shared-wants.md) | A want is recognized by its shared task, which halves its cost. |
| [Fans](fans.md) | Builds share the compiles of a library, and want them as one group. |
| [Full farms](full-farms.md) | A cell leases only with credit, keeps a rebuild's line while processors are short, and tells admission how far it is behind. |
| [A cell's loop](loop-of-a-cell.md) | Heirs hear once a tick, and ticks visit only active builds. The rest is misses of the processor's cache, spread flat. |
| [Ordinary evaluations](ordinary-evaluations.md) | What a build that changes little costs, its round trips, and why git's index is still not used. |
| [Meeting a rebuild once](following.md) | Neighbouring builds go to one scheduler, and there wait for the first of them. |
| [What a rebuild and its heirs cost](what-an-heir-costs.md) | The bulk is identified in the order of the walk, for a third less. Heirs hold less, and take as long. |
| [Fetching a recipe while it is recorded](previews.md) | The cell passes on its digest at the builder's report. |
| [What one more build costs](cost-of-a-build.md) | Fewer round trips. Storms, restarts and stamping are measured, and not mended. |
| [One edit on an idle cluster](one-edit.md) | A timeline from `exec` to exit. Hashing begins before `main`, and asks the disk for many files at once. |

## The ledger

| decision | outcome |
| --- | --- |
| [Storage and the commit path](ledger-storage.md) | The Raft log and the state share one Pebble database. A trace entry fits in 128 bytes. |
| [Rejoining with an empty, old or damaged disk](ledger-rejoin.md) | Every start distrusts the disk, and checks it against the peers or the witnesses. Its timeouts are **superseded** by the next. |
| [Disks that may be old, without timeouts](old-disks.md) | A disk with a sign of forgetting has no vote until a leader has committed an entry without it. Spin checks the protocol. |
| [A fork must not cost a vote](hung-storms.md) | A scheduler that holds another history keeps its store until the leader's checkpoint replaces it. |
| [A ledger is founded once](founding.md) | Disks that are all in doubt elect only with one-use permits from their files, and a random first term tells ledgers apart. The permits in files are **superseded** by [a single one](bugs/single-permit.md). |
| [Changing the schedulers and witnesses](membership.md) | The list of members is a fact that spreads by gossip. Raft's own configuration entries are not used. |
| [Leaving a bad entry behind](quarantine.md) | A rule gives the step a new identity in later builds. No entry changes. |
| [Cut and slow links](links.md) | Followers relay bytes, a leader gives way to one that is better placed, and large facts travel in parts. |
| [Joining, revoking and renewing](credentials.md) | Schedulers sign credentials, a token is itself a credential, and revocation goes by a count for each name. |
| [One wait for the disk in a commit](one-wait-a-commit.md) | The watermark holds a copy of the batch, so both syncs overlap. |
| [From a result to its dependent](recording-a-result.md) | The hop is seven messages and a commit. The leader no longer speaks to all builders at once, or takes one stall for a slow link. |
| [A commit that the cell's host sees for itself](commits-at-the-host.md) | Among three voters, a hop has one round trip less. |
| [Gathering a busy leader's facts](gathering-facts.md) | Half as many commits under load, and no sleep in a sync. |
| [What memory costs a busy leader](leaders-memory.md) | Garbage in step with the farm, and timings that outlast load. |
| [Upgrades without a stop](upgrades.md) | The ledger holds a cluster protocol, which gates each new fact. |
| [Which Go builds Quarry](toolchain.md) | `go.mod` names a newer toolchain than the least that builds it, and releases and CI use that. |
| [What the program costs before it does anything](starting-the-program.md) | Regular expressions compile on first use, so a start no longer runs the collector. |
| [Years of trace](years-of-trace.md) | Only the filters that fit the cache are used. Bounding the trace is not worth its risk. |
| [One token for a scaling group](group-tokens.md) | A credential names its group, so the ledger records nothing for a machine. |
| [A floor under the builders' behaviour](floor-of-behaviour.md) | It is part of the quarantine, and whoever looks an entry up names the behaviour. |

## The cache

| decision | outcome |
| --- | --- |
| [How a node stores blobs](cache-disk.md) | In pack files, with an index in memory. |
| [Replication and repair](cache-replication.md) | One state machine serves writes, reads and checks for presence. Two synced copies confirm a write. |
| [Busy cache nodes](cache-congestion.md) | A node is slow only beside the blob's other owners. A write under load makes 2 requests, down from 6. |
| [Silent cache nodes](cache-silence.md) | Only noes from intact nodes prove that a blob is missing. No timeout does. Without proof, a build reruns the step tentatively. |
| [Marks on whole trees](cache-marks.md) | An uploader suggests a mark, and a cache node proves it. Uploads are as fast as before. |
| [Small writes behind bulk](cache-bulk.md) | Bulk goes to the disk a few pieces at a time. In a model, a small write waits 56 ms at most, down from 1.3 s. |
| [What a step costs the cache](cache-calls.md) | Probes and polls grew with the farm, and outnumbered the work. On 32 nodes, calls for each step fell from 47 to 18. |
| [Adding and removing nodes](changing-caches.md) | Draining a node works as losing its disk does, but is announced. |
| [Retention and collection](retention.md) | Time counts in periods in the ledger, and blobs are stamped before use. No wall clock deletes anything. |
| [An S3 bucket as the cache](s3.md) | Cache nodes become gateways, with a folder of objects for each period. A cold build takes 1.7 times as long. |
| [The cost of a write, a commit and a byte](transport-speed.md) | A write waits for two copies, and the third comes later. Writing zeros ahead of the files gained nothing, and was removed. |
| [Proving a bucket](bucket-proof.md) | A bucket is proved by use at the start. What minio-go leaves to its caller. |
| [A bucket that refuses, archives and counts](bucket-at-scale.md) | A listing goes page by page, one node renews each blob, and a rule that archives is refused. |
| [Shares of the cache](shares-of-the-cache.md) | Each cache node counts new bytes by user, and refuses one who is beyond an equal share while any other can still fill one. |
| [Keeping a build for less time](short-retention.md) | Its stamps are backdated, and a new cluster begins in period 8 so that they can be. |
| [An upload goes on from where it broke](resumed-uploads.md) | The store's write outlasts its call, and the next try takes it over. |
| [Bytes in flight](bytes-in-flight.md) | A cache node has one budget, with room that is kept for quick links. Past its own, a gateway stops reading connections, and downloads wait or drop their chunks. |
| [Zones](zones.md) | Writers keep to two zones first, and readers rely on that last. A dead node only moves to the end of the line. |
| [A filling cache refuses builds in time](filling-cache.md) | Above the reserve, nodes turn away the sources of new builds. |
| [Repair by stored cursors, and surplus copies](repair-by-cursors.md) | Stored cursors and filtered pages, in place of placement groups. |
| [The cache's index on disk](cache-index.md) | The log is on disk, with 8-byte slots in memory. |
| [Compression](compression.md) | The writer packs each chunk once. It saves bytes, not CPU. |
| [The cache's roofline](cache-roofline.md) | What a step and a byte cost. At the capacity, disks fill before processors do. |
| [A second office](second-office.md) | A gateway keeps content for its site, and stand-ins of writes are called off. |
| [What reads `TCP_INFO`](reading-tcp-info.md) | Each part, with the fault that needs it. |
| [What a pin keeps is a stored list](pin-lists.md) | It is made once, and stamped page by page. |

## Builders and the sandbox

| decision | outcome |
| --- | --- |
| [Starting a step](sandbox-start.md) | A cloned process runs a prepared list of system calls. No helper program is started. |
| [Bounding a step](sandbox-limits.md) | A watchdog, backed by the kernel's cheap limits. It needs no cgroup. Its use of the kernel's limits is **superseded** by [measuring every run](bugs/starved-successes.md). |
| [The machine's one mount lock](mount-lock.md) | A sandbox's init process stays for the next step. Trivial steps rose from about 4,000 to 5,800 a second. |
| [The system image](system-image.md) | Contents are hashed, and a machine's builders share one inotify instance to hear of changes. **Superseded** by [the system's tree](system-tree.md). |
| [Staging inputs](staging.md) | Cached layers, under a private layer that holds the exact difference. Its links are **superseded** by [copies](bugs/inputs-as-links.md). **Superseded** by [running steps](running-steps.md). |
| [A builder's first sight of a large tree](cold-staging.md) | More directories and threads made it twice as quick, for nearly the same CPU. **Superseded** by [running steps](running-steps.md). |
| [The cost of a step](step-cost.md) | Small inputs are copied, and emptied directories are used again. Trivial steps rose from 1,889 to 2,896 a second. |
| [Steps that follow a large deletion](freed-inodes.md) | Not mended. On ext4 without a journal, new files can queue on one lock for a minute. **Superseded** by [running steps](running-steps.md). |
| [Keeping a step's copies](kept-copies.md) | Private copies stay, and are reshaped for the next step. A cold build of 16,000 steps took 10 s in place of 14. When copies are made is **superseded** by [a choice by the inputs alone](bugs/builders-past.md). **Superseded** by [running steps](running-steps.md). |
| [Compiles of unlike modules](unlike-compiles.md) | Copies serve whenever reshaping them beats an overlay. A builder that gets few compiles of each module spends 30% less on each. **Superseded** by [running steps](running-steps.md). |
| [Damage to the local cache](builder-damage.md) | An inotify watch on each directory, checked after the run and before the report. Its slow search for rot is **superseded** by verifying what each step opened. **Superseded** by [packs](packs.md). |
| [Verifying what a step read](verifying-inputs.md) | A checksum of each input that was opened, taken once it is closed. A long step waits 2 ms for it. Its use of inotify for opens is **superseded** by the next. So is verifying at a close, by [verifying after the run](bugs/late-closes.md). **Superseded** by [packs](packs.md). |
| [Why the storms got slower](hearing-opens.md) | Listings overflowed inotify's queue, so opens now come through fanotify. A configure step costs its builder 85 ms, down from 455. **Superseded** by [running steps](running-steps.md). |
| [An urgent step beside a burst](urgent-steps.md) | A builder's work takes turns by niceness, and few sandboxes start at once. A small step waits 0.1 s in place of 1 to 2. |
| [Starting on free processors](free-processors.md) | Two sandboxes start at once, and beside small builds only while the run queue is short. Beside a rebuild, those added 0.4 s in place of 1.6, and it took 30% longer. **Deleted**, once it gained nothing. |
| [Slow and cut-off builders](slow-builders.md) | A builder says how it fares, and the leader ejects outliers. |
| [A large tree: ahead, or lazily](trees-ahead-or-lazy.md) | Both were built. FUSE wins only for an unforeseen step that reads little, and was removed. |
| [Builders that are alive but stuck](stuck-builders.md) | A builder tests its disk and its sandbox, and a stall does not count towards a step's timeout. |
| [How a step is run](running-steps.md) | Private memory, one FUSE server and guarding replace the watchers. Modes are part of the identity. |
| [A builder's blobs lie in packs](packs.md) | Each 32 KiB is checked against memory as it is read, and fetched again if it differs. |
| [Fresh pages](fresh-pages.md) | A new virtual machine's pages are dear. Dropping them behind a reader could hang a killed builder, and was taken out. |
| [Sealing ahead](sealing-ahead.md) | While a long generator runs, its last text is sealed among the new inputs, and stored. |
| [Habits](habits.md) | A generator waits only for the files that it read last time. |
| [A sample outlasts its cell](lasting-samples.md) | A new epoch, or an old sample, no longer makes every generator fetch its whole tree. |
| [Views](views.md) | One FUSE server, whose answers the kernel caches for ever. A view changes by the difference of trees. |
| [The system is a tree like any other](system-tree.md) | It is imported in place and checked on each read, so no result depends on noticing a change. |
| [A step's private files](private-files.md) | A tmpfs for each cell, reached by descriptor. `size=0` would have left nothing to count. |
| [Guarded builders](guarded-builders.md) | Steps run as another user, and BPF compares the namespaces of a signal's sender and receiver. |
| [Cgroups for steps](cgroups-for-steps.md) | Where the builder's cgroup is delegated, each cell has one, and its counters end or void a run. |
| [Telling a step its memory limit](telling-the-memory-limit.md) | Under a low limit the supervisor answers `sysinfo`. |
| [What authors vouch for](what-authors-vouch-for.md) | Why no line of the manual's list can leave it. |
| [A step on disk gets a volume](volumes.md) | A checked file system with no name. |
| [Copies that are compared](compared-copies.md) | A cell keeps its copies, and trusts none. A cold build took 24 s in place of 44. |
| [The warm storm](warm-storm.md) | Large views list files without their inodes, and brief generators stand in line for a warm view. |
| [What a step costs its builder](builder-cost.md) | What each change saved, and what only moved into the step. |
| [Having the kernel log look-ups](logging-look-ups.md) | BPF logs them. Where the log cannot tell, the step runs again with its calls held. |
| [What the supervisor costs a step](cost-of-a-cell.md) | Rarer looks, two wake-ups, and mounts and namespaces that stay until a step marks them. |
| [Runs that Quarry has held up](held-up-runs.md) | Where a step can wait for its builder, who sees it, and when that voids the run |
| [Room for a repeat](room-for-a-repeat.md) | How a step that starved its builder gets a run that can count |
| [Urgent transfers](urgent-transfers.md) | They go to a spare owner from the start, and writes that can wait leave the disk idle. |
| [Fetching twice](fetching-twice.md) | A budget bounds the bytes that a reader gets twice, and a builder blames only its own link. |
| [The roofline of a step](roofline-of-a-step.md) | Why no new design for inputs would meet the targets for trivial steps and for Small Day |
| [Timing sleeps](timing-sleeps.md) | How a guarded builder knows that a step did not wait for its files |
| [Keeping to bookings](keeping-bookings.md) | Links and last steps left the builders that had fetched for them. |
| [Standing by](standing-by.md) | Each run of a generator has another builder prepare its tree for the next. |
| [Reading ahead](reading-ahead.md) | Who brings the large inputs of a booked step into the kernel, and when |
| [Untouched copies](untouched-copies.md) | How a guarded builder knows that a step only read its inputs |
| [One copy of each BPF program](one-program-a-machine.md) | How the builders of one machine share them |
| [A step for each Go package](go-packages.md) | How steps get the commands and the build IDs of go, and why an edit runs no generator |
| [Fetch steps](fetching.md) | What identifies a download, who shares its failure, and where URLs are checked |
| [SIGTERM before SIGKILL](timeouts.md) | Who is signalled at a timeout, and how long the others may live |
| [A second reading of the cluster's limits](cluster-limits-reread.md) | Whether each proof about a loss or a hole holds |
| [A second reading of the builders' limits](builders-limits-reread.md) | Whether each proof that there is no fix holds |

## Ninja builds

| decision | outcome |
| --- | --- |
| [Inputs that a manifest does not list](ninja-inputs.md) | Both asking the compiler and observing the step were built. Asking gave wrong answers, so observing stays. |
| [Observing what a step looks up](observing.md) | Seccomp user notification, which needs no privilege and sees failed look-ups. |
| [From accesses to a record](observations.md) | Each path is walked through every link that the step may have made, so their order does not matter. |
| [Reuse by observation](reuse-by-observation.md) | A run is an ordinary trace entry, and an index points to it. |
| [Many records of one command](groups-of-records.md) | No record is dropped. A full list is divided into groups by looks that its records share, so a miss among 600 records reads about 20 to 50. |
| [Knowing a step by its route](routes.md) | A recipe is known by the outputs, inputs and generators that lead to it. |
| [Driving a ninja build](ninja.md) | Only commands that are wholly understood leave the user's machine, with their toolchain. Every edge has a record of what it looked at. |
| [Reading ninja's files](ninja-parser.md) | Our own parser, compared with four versions of ninja on 10,000 random manifests. |
| [Testing against a clean build](testing-ninja.md) | Every file is compared with that of a clean ninja build at the same path. |
| [Searching for a result that differs from ninja's](ninja-differential.md) | Random projects and scripts by hand, from outside. The weak point is the undeclared file of a build that Quarry did not see. |
| [The last differences from ninja](ninja-differences.md) | The preprocessor decides which private files leave. Leftovers are known by their place too, and one that stays in doubt is named. |
| [Real projects beside ninja](ninja-projects.md) | Seven projects gave ninja's files. The aims for a cold build and a second checkout were missed. |
| [Translating without guesses](translation-without-guesses.md) | Ticks from the latest known date, all of `/tmp`, and `--together`, in place of six guesses. |
| [Translated edges find the clock's times](translation-clock-times.md) | Fixed ticks were wrong unseen, so the times of the entry above are undone. Nine more silent differences are closed. |
| [Eight rules for the user's disk](ninja-rules.md) | A pure verdict replaces the undo, the warden and the guesses at owners. It **supersedes** the local half of the entries above. |
| [Fewer edges that are not tried](ninja-fewer-exemptions.md) | Console edges, linked worktrees and build directories on an overlay get tries, and status times and names in `/tmp` count. |
| [`--redo` watches what it runs](ninja-redo-keeps-files.md) | A try cannot tell all that a run will write, so each file is copied just before it changes. |
| [One id for one `quarry ninja`](ninja-one-id.md) | A label ties its rounds, and the leader joins them in its answers. |
| [Small builds of `quarry ninja`, and its size](ninja-quick-builds.md) | Twice ninja's time with nothing to do, at 8,000 edges. The aims for an edit and for size are missed. |
| [A view that can do no harm](ninja-view.md) | An overlay, with Landlock and seccomp for what a read-only mount lets through. |
| [How the tests judge a build](ninja-oracles.md) | Real runs must be ninja's, outputs those of a fresh directory, and no byte lost. |
| [A generator that is a hit after an edit](workspace-generators.md) | Sealing is a second step, so CMake is a hit after an edit. |
| [One command for the recipe, and a step for each test](translated-tests.md) | `quarry init`, and the project's own tool for each test. |
| [What a translated suite runs](translated-suites.md) | The project's own target runs whole, a test's ninja knows the headers, no test is a failure, and `-march=native` is refused. |
| [A one-line edit through a generator](edit-loop.md) | Most stages now cost what changed. |
| [What a translated edge costs](cost-of-an-edge.md) | A compile starts with no script. The builder calls a wrapper at need. |
| [Checking what a generator has cached](ninja-first-run.md) | Its answers are compared with a first run's. |
| [Replaying the user's options](ninja-replay.md) | A setting is the user's only if nothing else can have caused it. It **supersedes** the entry above. |
| [Six real projects, translated](translation-six-projects.md) | Their tests, verdicts and files beside the real tools'. |
| [What the user of a translation vouches for](translation-what-users-vouch-for.md) | Why each line has to stay. |
| [Commands are tested under two orders of their sources](translation-two-orders.md) | It replaces reading scripts for comparisons. Where two orders were not enough, and what the runs cost. |
| [`quarry init` records the order of the files near a makefile](translation-recorded-order.md) | It replaces the marks of rules, which could hide an edit. |
| [An edge's second run hands on what does not repeat](translation-encores.md) | How later edges get the order of its files, and its `~/.cache`. |

## Looking into builds

| decision | outcome |
| --- | --- |
| [Explaining builds](insight.md) | Answers come from evaluating the build again. Only its timings are stored, after its end. |
| [The dashboard and the metrics](watching.md) | The dashboard is a client on loopback. All viewers share one snapshot a second. |
| [A dashboard for many tabs](dashboard-tabs.md) | Tabs poll, and share each answer and log. Thirty tabs add a fifth of the load that they did. |
| [Events, labels and cancelling](events.md) | Watchers read the timeline's recording, and the client fills gaps. |
| [A client for macOS](macos-client.md) | Only calls that Linux has too, so that a build tag tests them there. |
| [Attesting a build](attest.md) | The client signs what the cluster recorded, with a key of the user's. |
| [One dashboard for a company](shared-dashboard.md) | A proxy proves itself, and the dashboard's credential can only read. |
| [The logs of failed attempts and stopped steps](logs-of-attempts.md) | The ledger names them, and any leader winds up a failed build. |
| [Where the farm's past is kept](usage.md) | Bounded pages in the ledger, which are merged as they age. |

## Tests, measurements and other systems

| subject | outcome |
| --- | --- |
| [A shorter manual, two reviews, and what stayed hand-written](plain.md) | The manual keeps what a user acts on. The memo cache stays our own, because a library's would not replay a seed. Two reviews could follow a step through the code. Many mechanisms went, but the product grew by a third. |
| [What others do](prior-art.md) | What Quarry takes from other build systems, and what it leaves. |
| [Simulating the cluster](simulation.md) | The real decision code runs on a simulated network, disk and clock, and one seed replays a failure. |
| [The recorded check under partitions](recorded-check.md) | Faults overlap in a private network, and fixed sequences aim at the forks that chance misses. |
| [Judging the promises of 0.8](judging-the-new-promises.md) | Which check judges what, and how a lawful backup is told from a needless run. |
| [Checking cells, short retention and fetches](checking-cells.md) | Which new promise is judged under faults, and what the first runs found. |
| [Past runs of the checks](past-checks.md) | Each version's runs, and the bugs that were planted in the simulator. |
| [Serious bugs](bugs.md) | Each bug that could lose data, hang a build or give a wrong answer. Reading found most of them. |
| [The load model](load-model.md) | A fake monorepo whose right outputs are known without Quarry, so that every measured run is checked. |
| [Hard Day](hard-day.md) | Its scales are fitted by the oracle, and a slow builder is marked by its timer slack. Sixteen client machines can submit 40 builds a second. |
| [The tests on 8 cores](eight-cores.md) | Fewer run at once, and no limit has changed. |
| [Where Day's time goes](where-the-time-goes.md) | The limit is 0.26 s. Staging is the largest share of the rest, and packaging's is the tail. |
| [Day on 1,000 builders](day-on-a-farm.md) | Builds end in herds, which no run on one machine had shown. With those spread, no hop dominates. |
| [Hops that add up](hops.md) | A chain follows an inherited step into the build that started it, and slack comes off the latest loss. |
| [Stand-ins, and watched builds](stand-ins.md) | Made-up digests carry the toolchain's keys, so one oracle checks stand-ins and real builders. |
| [The capacity of the schedulers](capacity-of-schedulers.md) | On separate machines, what filled first was the work that every follower repeats, and then one evaluator at a time. |
| [Loss of power, and jumps of the clock](power-and-clocks.md) | No promise was broken on virtual machines that lost power singly, by zones and all at once. |
| [Figures on one machine](one-machine.md) | Those of the second and third versions. |
| [Figures of earlier releases](earlier-figures.md) | Day on 1,000 builders, the peers, real projects and a large trace, from 0.2 to 0.4. |
| [A small Day that tells the truth](small-day.md) | Long steps, commits that land, Git clones, and the CPU of each role. |
| [The baseline](baseline.md) | The figures of the first whole version, before any tuning. |
| [On 400 and 1,000 machines](scale.md) | The second version's aims for added wait, 1 s and 2 s, were met on 400 builders and missed on 1,000. Today's are stricter. |
| [Beside Bazel with Buildbarn, and ninja](peers.md) | Quarry was 3.3 times as fast as Bazel on a cold build. Local ninja won on a chain of steps. |
| [Making the simulator's rules strict again](stricter-simulation.md) | What the stricter rules found. |
| [An hour's soak](soak.md) | Every node levels off. |
| [What the fixes since 0.8 cost](cost-of-the-fixes.md) | On the small Day, a fifth more of the builders' CPU, perhaps a little more wait, and no void runs. |
| [Scripts as the tests of open bugs](marked-scripts.md) | A tester's script is the marked test until the fix. |
