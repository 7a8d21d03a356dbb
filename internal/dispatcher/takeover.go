package dispatcher

import (
	"crypto/hmac"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// orphanWait is how long an adopted step runs, at least, before some build must want it.
const orphanWait = 10 * time.Second

// A takeover is a new leader's adoption of the steps that builders were running.
type takeover struct {
	unheard   bool    // see SetUnheard
	abandoned []*task // see keepForUnheard
}

// restate takes a builder's word that it is still running a lease.
func (d *Dispatcher) restate(b *builder, lease *wire.Lease) {
	a := b.Work.attempts[toLeaseName(lease.GetName())]
	if a == nil {
		if a = d.adopt(b, lease); a == nil {
			d.Fleet.Outbox(b).Aborts = append(d.Fleet.Outbox(b).Aborts, lease.GetName())
			return
		}
		a.occupy(max(int(lease.GetSlots()), 1))
	}
	if a.task == nil {
		d.abort(a) // again, in case the last stream lost the message
	} else {
		d.tellJoiners(a, lease.GetOrigin())
	}
}

// adopt returns an attempt for a lease that this dispatcher does not know, or
// nil if no leader gave it to that builder.
func (d *Dispatcher) adopt(b *builder, lease *wire.Lease) *attempt {
	key := taskKey{wire.ToDigest(lease.GetId()), lease.GetRerun(), wire.ToDigest(lease.GetAgainst()), lease.GetAudit(), lease.GetTentative()}
	families := wire.ToDigests(lease.GetFamilies())
	if !hmac.Equal(lease.GetToken(), d.token(b.Name, key, families)) {
		return nil
	}
	a := &attempt{name: toLeaseName(lease.GetName()), key: key, families: families, origin: lease.GetOrigin(), builder: b, started: d.now}
	b.Work.attempts[a.name] = a
	// A builder that was given up was paused or cut off, which may be why its step fails.
	lostHere := a.name.term == d.config.Term
	a.doubted = lostHere || !b.Awaited

	t := d.tasks[key]
	if t == nil {
		if lostHere || key.audit || (!key.rerun && d.config.Hot(key.id) != nil) {
			return a
		}
		t = d.newTask(key)
		t.since, d.orphans = d.now, append(d.orphans, t)
	}
	if lostHere {
		t.losses = max(t.losses-1, 0)
	}
	t.failure = nil
	a.attach(t)
	t.beginRun(b)
	d.setState(t, running)
	if i := slices.IndexFunc(t.waiters, func(w waiter) bool { return !w.build.dropped }); i >= 0 {
		a.share = t.waiters[i].build.shareIn(t.pool)
	}
	return a
}

// SetUnheard says whether some inherited build has yet to state its wants. Until all have, no adopted step is stopped.
func (d *Dispatcher) SetUnheard(unheard bool) { d.takeover.unheard = unheard }

// Restate lets a build repeat wants from now on, as it does when its evaluator has changed or reconnected.
func (d *Dispatcher) Restate(buildID string) { d.builds[buildID].restating = true }

// keepForUnheard spares an adopted step that has lost its last waiter, if another may yet come.
func (d *Dispatcher) keepForUnheard(t *task) bool {
	if !d.takeover.unheard || !slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.name.term != d.config.Term }) {
		return false
	}
	d.takeover.abandoned = append(d.takeover.abandoned, t)
	return true
}

func (d *Dispatcher) dropOrphans() {
	if d.takeover.unheard {
		return
	}
	for _, t := range d.takeover.abandoned {
		if t.needed == 0 && t.state != ended {
			d.end(t)
		}
	}
	d.takeover.abandoned = nil
	for ; len(d.orphans) > 0; d.orphans = d.orphans[1:] {
		if t := d.orphans[0]; t.spec == nil && t.state != ended {
			if d.now-t.since < orphanWait {
				return
			}
			d.end(t)
		}
	}
}
