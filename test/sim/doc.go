// Package sim runs a whole cluster on a simulated network, disk and clock, strikes
// it with faults, and checks the promises all the while. One seed replays a run.
//
// These are the production code: all that a leader decides, the owner of builds, each scheduler's shard of the
// evaluation, the evaluator, the cell and its dispatcher, the ledger (Raft, Pebble, rules and witnesses), the
// cache's disk, placement, quorums and repair, and the builder's lease table. What joins the last three to goroutines,
// gRPC and the sandbox is mirrored here, and each such file names what it mirrors.
//
// A step's process is a function of its input tree, from test/model. Credentials, the sandbox, staging, sealing, large
// blobs, gateways and damage to a scheduler's tables are absent.
//
// # A storm
//
// A seed picks a cluster (3 or 5 schedulers, 3 to 5 cache nodes, 1 to 4 builders), 2 to 6 submissions, and 1 to 12 faults that
// overlap within 2 to 7 s. The builds share steps and have generators three deep. Some are cancelled, use --check or repeat a
// key. Some have a step that fails, gives five random outputs, or kills its builder.
//
//   - processes: Killed, paused, or without power: one or all, also between two messages of one event.
//   - the cell: Killed alone, while the leader lives. Its epoch also ends when a stream to it breaks.
//   - disks: Slow, full, empty or old. A loss of power drops unsynced writes. A cache node's packs are also flipped or cut short.
//   - silent holders: New blobs reach only two cache nodes. One then loses its disk, and the other is paused or cut off.
//   - network: Partitions, also one-way. Messages are lost, repeated and delayed. Streams keep their order, but break.
//   - clocks: They jump by up to a day, and timers run at twice to a third of their speed.
//   - beyond the bounds, in one run of six: Several cache nodes lose their disks at once. Rarely, all builders or all cache nodes
//     are away for 70 s.
//
// Then the faults end, though a minority of the schedulers and one cache node may stay down. Every build must end within two
// simulated minutes, or ten beyond the bounds. Last, every node must become synced unaided.
//
//   - Promise 1. The outputs of each entry and each build, and all below them, are on two disks. A lost node may owe one. Check: When the
//     fact is applied, whenever a disk changes, and by reading them back after a last loss of power.
//   - Promise 2. An entry is one attempt's, and never changes. A result is flagged if and only if it differs. Check: At each applied fact
//     and each new leader, and on every scheduler at the end.
//   - Promise 3. A step's inputs match its identity, and are on two disks. Check: When it starts.
//   - Promise 4. Every build ends. Check: After the faults.
//   - Promise 5. What a user was told is in every later leader's ledger, and the sources are on two disks. Check: At each answer and each
//     new leader.
//   - A build that can only wait has a step on a builder or in line for one, or messages on their way to its cell
//     or its evaluator. Check: After each turn of the leader's loop.
//   - A step that has an entry runs only as a rerun. In two runs of three, schedulers keep only a few entries in memory.
//     Check: At each lease.
//   - Outputs equal those of the naive interpreter. A failure is one that it allows, or that the run's faults account for. Check:
//     When the build ends.
//
// Once bytes are lost beyond the bounds, copies are no longer counted, and the other rules still hold. Once a scheduler has had
// its disk rolled back unseen, a new leader may lack facts that no user was told of.
//
// The scenarios use the same checker. They lose a builder at each message of storing five outputs, and the leader or
// the cell at points throughout a three-deep resolution, a --check, a failure and a cancellation.
// Others reconnect 1,000 builders at once, let a
// receipt outlive its disk, have the ledger forget that a wiped node has started, write past three silent nodes, and lose bytes
// that must be rebuilt.
//
// # Cells
//
// A cell has a loop of its own. Its streams to the leader and to the owner each have their own delays, even on one
// machine. In TestStormsOfARoamingCell each epoch begins on any scheduler, whose copy of the ledger may lag. Scenarios
// kill the leader's, the cell's or an evaluator's scheduler alone, and leave an old epoch with all the builders.
//
// Storms of several cells carry loans between them on streams that break, and change the number of cells under load.
// Every rule for one cell is checked across all: an identity starts once, and a builder gets no more than its slots.
//
// # Moving partitions
//
// TestStormsOfMovingPartitions never heals until its end. It makes two to four cuts in a row, each whole, one-way or partial, and
// up to 67 s long. A scheduler and a cache node share a machine. When the cut moves, machines lose their disks and change sides.
// Machines that are cut off are replaced, keep running, and may be wiped too. A disk is emptied, copied, or rolled back in place.
// In storms of short cuts it is also rolled back unseen. In TestStormsOfRottingLogs a bit flips in a scheduler's write-ahead log instead.
//
// TestStormsOfUnmountedVolumes starts schedulers and cache nodes on empty directories, which must found no second ledger.
//
// # Collection
//
// A collecting storm lasts six retention times of 3 to 6 s, and repeats a few recipes at every age. Its checker knows nothing of
// periods or stamps. By the simulation's true time, each build's sources, and its steps' outputs, observations and matches, must
// be on two disks until the retention time after its end, and the ledger must remember it as long.
//
// TestStormsOfTestsAndReleases adds reports, unreproducible steps and pins. A pinned build is kept like one that has just
// ended, no entry may lapse while its outputs are promised, and all of a build's outputs must come from one run.
// A pinned build's result and steps never change, all that they name is on two disks, and its pin is never lost.
// Half of the pins stay to the end, by when the content of all other builds must have gone.
//
// TestStormsOfChangingCaches replaces three cache nodes during each storm, while users and builders start from any earlier list.
//
// # Overload
//
// In TestAnOverloadIsRefusedAndCostsNoSpeed each turn of an evaluation holds its scheduler's one processor.
// So the cluster has a capacity, and is offered four times that.
//
// # Retries
//
// TestStormsOfRetries submits a few keys over and over, mostly with --again. A key may move on only from a failed
// build, and once for each command, however often that repeats its submission. It never goes back.
//
// # A fleet
//
// TestStormsOfAFleet adds priorities, builds that supersede others, builders that get notice, and one that is ten times slower.
// No step that a build above batch waits for may be stopped, none more than twice, and no announced loss may count.
// In every run, a builder gets no more than its slots and memory. A step gets one backup at most, elsewhere, and
// only after twice the time of the quickest run with its command or its name.
//
//   - TestStormsOfShares and TestStormsOfStops have no faults. After each turn of the cell's loop, each slot must
//     have gone to the right priority and user, and batch steps must have been stopped just as far as allowed.
//   - TestStormsOfAFullFarm has backups, drains, memory and attempts. Without faults, each extra run needs a reason.
//   - TestStormsOfOverflowingBuilds fills the leader's room for wants with endless batch builds, on builders of unlike
//     memory, through failovers and cancels. After the faults, it goes by the builders' processes: within 30 s, an
//     ended build has none, and a higher one ends or gets a slot. Only the largest builder's memory may fail a step,
//     and no failover may add an attempt.
//   - TestStormsOfSpotBuilders hands steps back over and over. Only the twentieth time may fail a build.
//   - TestStormsOfAnUpgrade restarts every node, and builders come back with another behaviour or system. No build
//     may fail for that, and each must have all its steps from the image in its record.
//   - TestStormsOfSpeculation has generators that speculate, which must change no answer.
//
// # Zones
//
// TestStormsOfZones has 3 to 9 cache nodes in three zones. It begins with those or gains them, and may deal them anew,
// replace nodes and collect. Beside a storm's faults, whole zones lose their disks, are paused or cut off, and one
// may stay down. Once the list says that the content is spread, two disks count only if they are in two zones.
//
// TestStormsOfAbsentCaches hands a silent node's share to the others within 2 s, in storms of zones and of changing caches.
package sim
