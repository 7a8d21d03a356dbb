package message

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// SumReplies returns what all cells say together.
func SumReplies(parts []FarmReply) (sum FarmReply) {
	var snapshots []*wire.ClusterSnapshot
	for _, part := range parts {
		sum.Builders, sum.Loads = append(sum.Builders, part.Builders...), append(sum.Loads, part.Loads...)
		if sum.NameTaken = sum.NameTaken || part.NameTaken; part.Change.Known {
			sum.Change = part.Change
		}
		if part.Snapshot != nil {
			snapshots = append(snapshots, part.Snapshot)
		}
	}
	if snapshots != nil {
		sum.Snapshot = sumSnapshots(snapshots)
		sum.Snapshot.Platforms = SumLoads(sum.Loads)
	}
	return sum
}

// sumSnapshots counts a build once, though every cell knows of it.
func sumSnapshots(parts []*wire.ClusterSnapshot) *wire.ClusterSnapshot {
	sum := &wire.ClusterSnapshot{BuildSlots: map[string]int64{}}
	users, invocations := map[string]*wire.UserQueue{}, map[[2]string]*wire.InvocationLoad{}
	for _, part := range parts {
		sum.Running, sum.Waiting = sum.GetRunning()+part.GetRunning(), sum.GetWaiting()+part.GetWaiting()
		sum.Backups, sum.Stops = sum.GetBackups()+part.GetBackups(), sum.GetStops()+part.GetStops()
		sum.Guessed += part.GetGuessed()
		for build, slots := range part.GetBuildSlots() {
			sum.BuildSlots[build] += slots
		}
		for _, queue := range part.GetQueues() {
			all, earlier := proto.CloneOf(queue), users[string(queue.GetUser())]
			all.Builds = max(all.GetBuilds(), earlier.GetBuilds())
			all.LongestWait = max(all.GetLongestWait(), earlier.GetLongestWait())
			all.Running, all.Waiting = all.GetRunning()+earlier.GetRunning(), all.GetWaiting()+earlier.GetWaiting()
			all.Slots, users[string(queue.GetUser())] = all.GetSlots()+earlier.GetSlots(), all
		}
		for _, load := range part.GetInvocations() {
			key := [2]string{string(load.GetUser()), string(load.GetName())}
			all, earlier := proto.CloneOf(load), invocations[key]
			all.Running, all.Waiting = all.GetRunning()+earlier.GetRunning(), all.GetWaiting()+earlier.GetWaiting()
			all.Age, invocations[key] = max(all.GetAge(), earlier.GetAge()), all
		}
	}
	sum.Queues = slices.SortedFunc(maps.Values(users), func(a, b *wire.UserQueue) int {
		return bytes.Compare(a.GetUser(), b.GetUser())
	})
	sum.Invocations = slices.SortedFunc(maps.Values(invocations), func(a, b *wire.InvocationLoad) int {
		return cmp.Or(cmp.Compare(a.GetAge(), b.GetAge()), bytes.Compare(a.GetName(), b.GetName()))
	})
	return sum
}
