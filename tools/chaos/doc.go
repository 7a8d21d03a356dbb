// Chaos runs load through the quarry command while faults strike, records all that clients send and get back, and
// checks the record against each promise. It knows Quarry only by its manual, and shares no code with it.
//
// It exits with 1 for a violation, and with 2 if it could not do its work. docs/proofs.md has the commands.
//
// run gives each node, and each of three groups of users, a network namespace of its own. That needs root, nsenter, ip, tc and
// nft, and leaves the machine's own network alone. --loopback needs none of them, and makes no faults of links.
//
// Each violation is printed with its evidence, and the last line is PASS or FAIL with counts. The exit code is 1 for a violation,
// and 2 if the check could not be made. --dir keeps record.jsonl, and the nodes' logs in cluster/logs. A seed fixes the draws but
// not the timing, so a failure is likely to repeat, and not certain to.
//
// A new cluster has as many cells as QUARRY_CELLS says, until a fault divides it anew.
//
// With faults of links, give --retention 2m or more, and so for --retain. A user who is cut off for longer finds builds
// forgotten and random outputs collected, and the judge would report that.
//
// With --seaweedfs, give --retention 1m or more. That server can take seconds to renew a blob, and builds rightly fail
// if that outlasts their period.
//
// Install nothing on the builders during a run. A new system image gives every step a new identity, and the judge would report
// that one random recipe gave two results.
//
// # On separate machines
//
// Loss of power, slow disks and clock jumps need separate machines. Make a cluster, and bring the faults with whatever controls
// the machines. Stay within the bounds, and end each outage of a majority within 40 s: the record knows nothing of your faults,
// so it excuses no failure.
//
// Run the load on a few machines that get no faults. Each needs quarry, chaos and an admin's file, and the builders need sh and
// coreutils.
//
//	export QUARRY_CONFIG=client.json
//	chaos load --record r.jsonl --duration 10m --pause 500ms    # on each, during the faults
//	chaos check --record r.jsonl --skew 100ms                   # on each, when all loads have ended and all nodes are synced
//	cat */r.jsonl > all.jsonl                                   # on one, to compare what they saw
//	chaos judge --record all.jsonl --skew 100ms
//
// --skew is by how much the machines' clocks may differ. If the cluster has a short retention time, give it to every command as
// --retention.
//
// To strike clocks, move the nodes' by whole hours, and add --jumps 1h to check and judge. They then take the jumps out of each
// time that a step reports. A cluster founded with --lifetime 12m renews its credentials during such a run.
//
// Beside the load, tools/chaos/ninja.sh NEW-DIR SECONDS edits a small CMake project over and over. It builds each state with
// quarry ninja, and compares the result with a clean build by ninja.
package main
