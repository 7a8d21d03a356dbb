package dispatcher

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Fetches of one integrity are one step, but each list of URLs is a task of its own, with its own builds, place in line
// and failure. Such tasks are rivals. Invariants:
//   - A success ends all rivals, and answers their builds.
//   - Once one starts, the others keep out of the line while any runs, but each for FetchPatience at most.
//   - A build waits for one of them at most.

// MaxFetchesPerServer bounds how many fetches of one priority a cell lets out to one server at once, by their first
// URLs. Each priority has its own count, or batch fetches that wait for a slot would hold up urgent ones.
const MaxFetchesPerServer = 16

// FetchPatience is how long a build waits for the URLs of another, before its own are tried beside them.
// A sound server sends most files sooner, so few are fetched twice.
const FetchPatience = 5 * time.Second

// fetching is the part of a task that only a fetch has.
type fetching struct {
	priority wire.Priority // the highest that its builds have had
	server   server        // for which it waits, or at which it has a place
	placed   bool          // it has that place
	patience time.Duration // when it ceases to wait for rivals; 0 until it has met one that runs
}

type server struct {
	name     string
	priority wire.Priority
}

// A serverLine has the places at a server, and the tasks that have waited for one. Some may no longer wait.
type serverLine struct {
	placed  int // at most MaxFetchesPerServer
	waiting []*task
}

func fetchingOf(command step.EncodedCommand) *fetching {
	if command.Fetch() == nil {
		return nil
	}
	return &fetching{priority: wire.Batch}
}

// urlsOf returns taskKey.urls.
func urlsOf(command step.EncodedCommand) uint64 {
	if command.Fetch() == nil {
		return 0
	}
	digest := command.Digest()
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// noteFetch follows a want of t, which may be of any kind.
func (bd *board) noteFetch(t *task, b *build) {
	if t.fetch != nil && b.priority > t.fetch.priority {
		if t.fetch.priority = b.priority; t.state == held {
			bd.setState(t, idle) // for another line
		}
	}
}

// runningRival returns a run of t's step with other URLs, or nil.
func (bd *board) runningRival(t *task) *attempt {
	for _, rival := range bd.tasks.rivals(t.taskKey) {
		if rival != t && len(rival.attempts) > 0 {
			return rival.attempts[0]
		}
	}
	return nil
}

// awaitsRival reports whether a fetch must wait for one with other URLs.
func (bd *board) awaitsRival(t *task) bool {
	rival := bd.runningRival(t)
	if rival != nil && t.fetch.patience == 0 {
		t.fetch.patience, bd.patient = rival.started+FetchPatience, append(bd.patient, t)
	}
	return rival != nil && bd.now < t.fetch.patience
}

// holdsBackFetch reports whether t is a fetch that may not stand in line yet, and then has it held.
func (bd *board) holdsBackFetch(t *task) bool {
	if t.fetch != nil && bd.awaitsRival(t) {
		bd.setState(t, held)
		return true
	}
	return t.fetch != nil && bd.awaitsServer(t)
}

// holdRivals takes a task that has begun to run.
func (bd *board) holdRivals(t *task) {
	for _, rival := range bd.tasks.rivals(t.taskKey) {
		if rival.state.waiting() && rival.state != parked && bd.awaitsRival(rival) {
			bd.setState(rival, held)
		}
	}
}

// releaseFetches comes at each tick.
func (bd *board) releaseFetches() {
	patient := bd.patient
	bd.patient = nil
	for _, t := range patient {
		if t.state == held && !bd.awaitsRival(t) {
			bd.enqueue(t)
		}
		if t.state != ended && bd.now < t.fetch.patience {
			bd.patient = append(bd.patient, t)
		}
	}
}

// concludeRivals gives an entry, and the run that made it, to the fetches of a step.
func (bd *board) concludeRivals(key taskKey, entry *step.Entry, winner *task) {
	for _, t := range slices.Clone(bd.tasks.rivals(key)) {
		if winner != nil {
			t.run = winner.run
		}
		bd.conclude(t, step.Answer{Entry: entry})
	}
}

// awaitsServer reports whether a fetch must wait for a place at its server, and then puts it in line.
func (bd *board) awaitsServer(t *task) bool {
	if t.fetch.placed {
		return false
	}
	at := server{priority: t.fetch.priority}
	if urls := t.spec.Command.Fetch().URLs; len(urls) > 0 {
		if u, err := mirror.ParseURL(urls[0]); err == nil { // or else it is forged, and its builder refuses it
			at.name = mirror.Server(u)
		}
	}
	if bd.servers[at] == nil {
		bd.servers[at] = new(serverLine)
	}
	line := bd.servers[at]
	if t.fetch.server, t.fetch.placed = at, line.placed < MaxFetchesPerServer; t.fetch.placed {
		line.placed++
		return false
	}
	bd.setState(t, held)
	line.waiting = append(line.waiting, t)
	return true
}

// leaveServer gives any place of t's to the next in line.
func (bd *board) leaveServer(t *task) {
	if t.fetch == nil || !t.fetch.placed {
		return
	}
	at, line := t.fetch.server, bd.servers[t.fetch.server]
	t.fetch.placed, line.placed = false, line.placed-1
	for line.placed < MaxFetchesPerServer && len(line.waiting) > 0 {
		next := line.waiting[0]
		if line.waiting = line.waiting[1:]; next.state == held && next.fetch.server == at {
			bd.enqueue(next)
		}
	}
	if line.placed == 0 {
		delete(bd.servers, at)
	}
}

// failFetch takes the failure of a fetch, with the digest of the command that was tried. Nothing keeps it for a build
// that has yet to ask again after a failover: one more download harms nobody.
func (bd *board) failFetch(t *task, a *attempt, tried []byte, failure *step.Failure) {
	failure.Builder, failure.Fetch = a.builder.Name, wire.ToDigest(tried)
	waiters := slices.DeleteFunc(slices.Clone(t.waiters()), func(w waiter) bool { return w.build.dropped })
	bd.recordFailure(t.taskKey, failure, waiters...)
	bd.conclude(t, step.Answer{Failure: failure})
}
