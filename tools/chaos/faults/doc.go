// Package faults starts a cluster and harms it, within the bounds of the promises.
// It touches only that cluster's processes, directories and private network.
//
// Faults come in rounds, and --faults selects their kinds. Most rounds are storms. For up to 25 s, one fault of links follows
// another, while the nodes of every role are struck again and again. Half of the storms run into the next with no time to
// recover.
//
// Any number of nodes may be killed, paused or cut off. Only a minority of the voting schedulers and one cache node have a harmed
// disk at once, and such a node counts until status shows it synced.
//
//   - split, one-way, flap: Divides all nodes and users in two: wholly, in one direction, or on and off.
//   - bridge, partial: Leaves one scheduler that reaches both sides; cuts single hosts from some of the others.
//   - lossy, slow: Drops 15% of the packets between two sides; limits what some hosts send or receive to between 1 and 20 Mbit/s.
//   - kill, pause: Kills and restarts a node; stops it for 3 to 9 s.
//   - stutter: Stops a builder twelve times in a row, each for under a second.
//   - notice: Sends a builder SIGTERM twice, and starts it again once it has left.
//   - drain: Drains a builder, which must then start nothing, and puts it back.
//   - switch: Stops any node with SIGTERM. With --upgrade-to, it starts again with the other release.
//   - wipe, rollback: Restarts it with an empty directory; with an earlier one, as a copy or written into the same files.
//   - flip, truncate, rot: Damages its files while it is down; flips bits while it runs.
//   - rot-log, rot-pack, rot-witness: Flips a bit or zeroes a sector, mostly near the end of a scheduler's log, of a cache node's
//     newest pack, or of its witness file.
//   - relapse: Wipes it, and kills it twice more while it recovers.
//   - full, brim: Moves it to a tmpfs, and fills that for seconds; or for moments, under steps that pass over failed writes.
//     These two must be asked for.
//   - replace: Adds a scheduler, a cache node or both, and removes the old one, which is alive, or dead and returns.
//
// The other rounds are fixed sequences that chance would rarely find.
//
//   - blackout: Kills all nodes at once, and at times wipes the leader and a cache node too.
//   - amnesia: A bare majority commits entries. One of it returns with an empty or old disk while the others are paused.
//   - decay: The same, but it returns with rot in its log.
//   - divide: Changes the number of cells three times under long steps, and demands that the builders fill them. Half
//     of the storms change it too, again and again.
//   - crashloop: Kills one builder again and again, while long steps keep the others busy.
//   - spot: Gives all builders notice six times over, under long steps.
//   - chase: Gives notice to the builder of one step a few times, and then to that of the next 19 or 20 times.
//   - starve: Leaves a builder almost no processor time for 30 s, so that its steps get backups.
//   - stall, choke, trickle: Pauses all builders; starves one, but not its steps; lets all receive only 3 to 6 Mbit/s.
//   - freeze: Gives a builder an ext4 disk and little memory for steps, and freezes that disk. It must be asked for.
//   - upgrade: With --upgrade-to, after two thirds of the run, takes the remaining nodes to the next release in turn.
//     If divide is among the faults, that comes next, and a whole third of the run follows.
//   - crawl: Limits the nodes of a role to between 8 and 40 Mbit/s, until a build with large files and many outputs has ended.
//   - siege: Cuts off a minority for over a minute, wipes some of it meanwhile, and restarts another cache node.
//   - moving, moving-old: Cuts off a minority, which falls behind. Others then join it with empty disks for up to 80 s, or with
//     old ones for 25 s, so that it looks like a majority.
//   - usurp: Replaces a machine that is cut off and runs on. Others then join it with empty disks and their old files.
//   - refound: Replaces most members. All the old ones then start on empty disks with their old files, cut off from the new ones.
//
// With --zones, these strike all nodes of one zone together. Builds must go on meanwhile, and the check is made without a zone.
//
//   - zone-wipe, zone-pause, zone-cut: It loses its disks; is stopped; is cut off for over a minute.
//   - zone-relapse: It loses its disks three times, while it is being repaired. Another zone may follow once all are synced.
//   - zone-replace: It loses its disks while a cache node is being replaced.
//
// An old disk is never kept from those who know better for a whole minute, because there the promises make their one exception.
package faults
