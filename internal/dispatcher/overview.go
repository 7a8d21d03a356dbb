package dispatcher

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// inLine is what a build keeps so that Queues need not walk its steps.
type inLine struct {
	waiting    int // tasks
	first      int // none of the build's tasks before this one is waiting
	firstGroup int // nor has any of its groups before this one a member that is
}

func (s taskState) waiting() bool {
	return s == queued || s == parked || s == reserved || s == asking || s == held
}

func (in *inspector) longestWait(b *build) time.Duration {
	if b.inLine.waiting == 0 {
		return 0
	}
	since, line := in.now, &b.inLine
	for ; line.first < len(b.tasks); line.first++ {
		if t := b.tasks[line.first]; t.state.waiting() {
			since = t.created
			break
		}
	}
	for ; line.firstGroup < len(b.groups); line.firstGroup++ {
		tasks := b.groups[line.firstGroup].tasks
		if at := slices.IndexFunc(tasks, func(t *task) bool { return t != nil && t.state.waiting() }); at >= 0 {
			since = min(since, tasks[at].created)
			break
		}
	}
	return in.now - max(since, b.added)
}

// Queues describes each user's unfinished builds. It leaves the status unset.
func (in *inspector) Queues() *wire.ClusterSnapshot {
	users, storing := map[string]*wire.UserQueue{}, map[*task]bool{}
	held := map[string]int64{}
	for id, b := range in.builds {
		queue := users[b.user]
		if queue == nil {
			queue = &wire.UserQueue{User: []byte(b.user)}
			users[b.user] = queue
		}
		queue.Builds++
		queue.Running += int64(b.running)
		for t := range in.runningFor(id) {
			if t.isStoring() {
				queue.Running, storing[t] = queue.GetRunning()-1, true
			}
		}
		queue.Waiting += int64(b.inLine.waiting)
		queue.LongestWait = max(queue.GetLongestWait(), in.longestWait(b).Microseconds())
		for _, share := range b.shares {
			if busy := int64(share.Busy()); busy > 0 {
				queue.Slots, held[id] = queue.GetSlots()+busy, held[id]+busy
			}
		}
	}
	for _, p := range in.peers {
		for name, c := range p.claimants {
			_, id, _ := strings.Cut(name, " ") // after its priority
			for _, share := range c.shares {
				if queue, busy := users[c.user], int64(share.Busy()); queue != nil && busy > 0 {
					queue.Slots, held[id] = queue.GetSlots()+busy, held[id]+busy
				}
			}
		}
	}
	return &wire.ClusterSnapshot{
		Running: int64(in.running - len(storing)), Waiting: int64(in.waiting), Platforms: message.SumLoads(in.Loads()),
		Backups: in.totals.backups, Stops: in.totals.stops, Guessed: in.totals.guessed,
		Invocations: in.invocationLoads(), BuildSlots: held,
		Queues: slices.SortedFunc(maps.Values(users), func(a, b *wire.UserQueue) int { return bytes.Compare(a.GetUser(), b.GetUser()) }),
	}
}

// isStoring takes a task that is on a builder, and says whether it has left its slots there.
func (t *task) isStoring() bool { return t.attempts[0].slots == 0 }

// Storing returns how many of the steps that Running counts have left their slots.
func (in *inspector) Storing(buildID string) (steps int) {
	for t := range in.runningFor(buildID) {
		steps += count(t.isStoring())
	}
	return steps
}

// Timing returns where builders spent their time on a build's steps. It changes until the build is dropped.
func (in *inspector) Timing(buildID string) *wire.Timing { return in.builds[buildID].timing }

// AllRunning returns how many steps are on builders.
func (in *inspector) AllRunning() int { return in.running }

// Running returns how many of the steps that a build waits for are on builders.
func (in *inspector) Running(buildID string) int {
	if b := in.builds[buildID]; b != nil {
		return b.running
	}
	return 0
}
