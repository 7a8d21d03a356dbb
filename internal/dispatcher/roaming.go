package dispatcher

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A step with an image of its own roams: every pool of its platform can run it, if its builders behave alike. Invariants:
//   - While it is queued, its builds claim it in every such pool that is wide enough, so each pool's fair
//     shares cover it, and in its own, which parks it if need be.
//   - Its own pool is the one that considered it last. Only that one counts it.
//   - It is parked only while no such pool is wide enough.

// runsOn reports whether builders of the task's platform that have an image could run it.
func (t *task) runsOn(image content.Digest) bool {
	return image == t.pool.Image || t.roams && step.WithoutSystem(image) == step.WithoutSystem(t.pool.Image)
}

// hosts yields the pools that have a builder for t.
func (t *task) hosts(yield func(*pool) bool) {
	if !t.roams {
		_ = t.pool.Holds(t.need) && yield(t.pool)
		return
	}
	for _, p := range t.pool.Platform.Pools {
		if p.Holds(t.need) && t.runsOn(p.Image) && !yield(p) {
			return
		}
	}
}

// settle makes sure that t's pool has a builder for it, and reports whether any has.
func (ep *epoch) settle(t *task) bool {
	if t.pool.Holds(t.need) {
		return true
	}
	for p := range t.hosts {
		ep.move(t, p)
		return true
	}
	return false
}

func (ep *epoch) move(t *task, to *pool) {
	if !t.roams || t.pool == to {
		return
	}
	queuedSteps := count(t.state == queued)
	ep.countQueued(t.pool, -queuedSteps)
	ep.countQueued(to, queuedSteps)
	t.pool.Work.tasks--
	to.Work.tasks++
	t.countDemand(-1)
	t.pool = to
	t.countDemand(1)
}

// welcomeRoamers lets a pool that has just been widened take the steps that wait in others.
func (bd *board) welcomeRoamers(p *pool) {
	if len(p.Platform.Pools) == 1 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(bd.builds)) {
		bd.claimRoamers(bd.builds[id], p)
	}
}

// claimRoamers puts b's waiting steps in line in p, if they roam there.
func (bd *board) claimRoamers(b *build, p *pool) {
	var claims []claim
	roams := func(t *task) bool { return t != nil && t.roams }
	if slices.ContainsFunc(b.groups, func(g *group) bool { return slices.ContainsFunc(g.tasks, roams) }) {
		b.allTasks()
	}
	for _, t := range b.tasks {
		switch {
		case !t.roams || t.pool.Platform != p.Platform || !t.runsOn(p.Image):
		case t.state == parked && p.Holds(t.need):
			bd.enqueue(t)
		case t.state == queued && (p.Holds(t.need) || p == t.pool):
			claims = append(claims, claim{Step: t, Remaining: t.remaining})
		}
	}
	if claims != nil {
		b.shareIn(p).Add(claims)
	}
}
