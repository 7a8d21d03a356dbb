package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Fetches of one integrity are one task, though each build may give other URLs. A success serves all of them.
// A failure is only for those that gave the same URLs, and the task then runs again with those of another.

// MaxFetchesPerServer bounds how many fetches of one priority a cell lets out to one server at once, by their first
// URLs. Each priority has its own count, or batch fetches that wait for a slot would hold up urgent ones.
const MaxFetchesPerServer = 16

// FetchPatience is how long a build waits for the URLs of another, before its own are tried beside them.
// A sound server sends most files sooner, so few are fetched twice.
const FetchPatience = 5 * time.Second

// fetching is the part of a task that only a fetch has.
type fetching struct {
	wants    map[*build]*step.Task // each build's own, with its URLs
	priority wire.Priority         // the highest of those
	server   server                // for which it waits, or at which it has a place
	placed   bool                  // it has that place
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
	return &fetching{wants: map[*build]*step.Task{}}
}

// noteFetch follows a want of t, which may be of any kind.
func (bd *board) noteFetch(t *task, b *build, want step.Want) {
	if t.fetch == nil {
		return
	}
	if len(t.fetch.wants) == 0 || b.priority > t.fetch.priority {
		if t.fetch.priority = b.priority; t.state == held {
			bd.setState(t, idle) // for another line
		}
	}
	if t.fetch.wants[b] = want.Task; t.state == held && want.Command != t.spec.Command {
		t.spec = want.Task // whose server may have no line
		bd.setState(t, idle)
	}
}

// holdsBack reports whether t is a fetch that must wait for a place at its server, and then puts it in line.
func (bd *board) holdsBack(t *task) bool {
	if t.fetch == nil || t.fetch.placed {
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

// tryOtherURLs starts a second run beside a slow fetch, if a build that gave other URLs waits for it.
func (wd *watchdog) tryOtherURLs(a *attempt) {
	t := a.task
	if len(t.attempts) > 1 || a.fetches == "" || wd.now-a.started < FetchPatience {
		return
	}
	for _, w := range t.waiters() {
		if want := t.fetch.wants[w.build]; !w.build.dropped && want.Command != a.fetches {
			if free := slices.IndexFunc(t.pool.Free, t.startsOn); free >= 0 {
				t.spec, t.backedUp = want, true
				wd.slots.lease(t, w.build.shareIn(t.pool), t.pool.Free[free], false)
			}
			return
		}
	}
}

// whyHeld returns nil if none of b's fetches waits for a place.
func (in *inspector) whyHeld(b *build) *wire.Wait {
	if len(in.servers) == 0 {
		return nil
	} else if i := slices.IndexFunc(b.tasks, func(t *task) bool { return t.state == held }); i >= 0 {
		return b.tasks[i].wait(wire.WaitPaced, "%d other fetches are asking its server", MaxFetchesPerServer)
	}
	return nil
}

// failFetch takes the failure of a fetch, with the digest of the command that was tried. Nothing keeps it for a build
// that has yet to ask again after a failover: one more download harms nobody.
func (bd *board) failFetch(t *task, a *attempt, tried []byte, failure *step.Failure) {
	failure.Builder, failure.Fetch = a.builder.Name, wire.ToDigest(tried)
	for _, w := range slices.Clone(t.waiters()) {
		if w.build.dropped || t.state == ended {
			continue
		}
		if t.fetch.wants[w.build].Command.Digest() == failure.Fetch {
			bd.recordFailure(t.taskKey, failure, w)
			bd.failOne(w.build, t, failure)
		}
	}
	if next := t.topBuild(); next != nil && t.state != ended {
		t.spec = t.fetch.wants[next]
		bd.leaveServer(t)
	}
	bd.retryIfIdle(t)
}
