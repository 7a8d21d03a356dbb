package dispatcher

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxRestarts is how often a build may start again on another image, and a step on one builder whose system changed under it.
	MaxRestarts = 32
)

// A restarter sees builds through changes of the builders' system.
type restarter struct{ *board }

// restartStranded proposes to move the builds that wait in vain for an image to one that a large enough builder has.
// A build that has all it needs of its image is left to finish on it.
func (rs *restarter) restartStranded(p *pool) {
	if len(p.Work.parked) == 0 || p.Platform.Slots() == p.FarmSlots() || !rs.knowsTheFarm() {
		return
	}
	for _, t := range p.Work.parked {
		if t.state != parked || rs.now-t.since < strandedAfter || p.Platform.Holding(t.need) == nil {
			continue
		}
		for _, w := range slices.Clone(t.waiters()) {
			b, behaviour, needs := w.build, rs.leastBehaviour(w.build, p), w.build.needsWith(t)
			switch to := rs.fallbackPool(t, behaviour, needs); {
			case b.dropped || b.restarting:
			case p.Platform.Holding(needs...) == nil:
				rs.awaitOneImage(b, t)
			case p.Platform.HoldingFrom(behaviour, needs) == nil:
				rs.awaitNewBuilder(b, t)
			case to == nil:
			case b.invoked:
				rs.redirect(b, t, to)
			case b.restarts[p.Platform.Name] == MaxRestarts:
				rs.withdraw(b, func(t *task) bool { return t.state == parked && t.pool == p }, keepsChanging(p))
			default:
				b.restarting, b.stranded = true, p.Work.delays.upTo(rs.waited(b, t))
				rs.propose(&wire.Fact{Kind: &wire.Fact_BuildRestarted{BuildRestarted: &wire.BuildRestarted{
					Id: b.id, Platform: p.Platform.Name, Image: slices.Clone(to.Image[:]),
					Slots: int32(t.need.Slots), Memory: t.need.Memory, Disk: t.need.Disk,
				}}})
			}
		}
	}
}

func keepsChanging(p *pool) *step.Failure {
	return step.Fail(step.LimitExceeded, "the work has started again %d times, because the system image of platform %q keeps changing; the last change was to %s",
		MaxRestarts, p.Platform.Name, cmp.Or(p.Platform.LastChange, "which builders are up"))
}

// imageChanged is for a run that was discarded. The image may come back the same, so that no build starts again.
func (rs *restarter) imageChanged(t *task, b *builder) {
	if t.discarded == nil {
		t.discarded = map[*builder]int{}
	}
	if t.discarded[b]++; t.discarded[b] > MaxRestarts && t.pool != nil && len(t.attempts) == 0 {
		rs.conclude(t, step.Answer{Failure: keepsChanging(t.pool)})
	} else {
		rs.retryIfIdle(t)
	}
}

// Restarted tells of an applied BuildRestarted fact, of which the build's evaluator has been told. The build's
// wants for another image get an empty answer. image is nil if the fact took no effect. changed is false if
// the build had that image already, as when several cells have asked for it at once.
func (rs *restarter) Restarted(fact *wire.BuildRestarted, image *wire.PlatformImage, changed bool) {
	b := rs.builds[fact.GetId()]
	if b == nil {
		return
	}
	if b.restarting = false; image == nil {
		return
	}
	if b.restarts == nil {
		b.restarts = map[string]int{}
	}
	need := fleet.Size{Slots: int(fact.GetSlots()), Memory: fact.GetMemory(), Disk: fact.GetDisk()}
	b.outgrown = append(b.outgrown, platformNeed{image.GetPlatform(), need})
	b.restarts[image.GetPlatform()] += count(changed || len(rs.peers) == 0)
	rs.restartedAny = true
	b.delays.add(b.stranded)
	b.stranded = delays{}
	to := rs.Fleet.Pool(image.GetPlatform(), wire.ToDigest(image.GetImage()))
	old := func(p *pool) bool { return p.Platform == to.Platform && p != to }
	rs.withdraw(b, func(t *task) bool { return t.state != ended && old(t.pool) && !t.runsOn(to.Image) }, nil)
	b.shares = slices.DeleteFunc(b.shares, func(s *share) bool {
		if old(s.Build.pool) {
			s.Close()
		}
		return old(s.Build.pool)
	})
	for _, p := range to.Platform.Pools {
		rs.claimRoamers(b, p)
	}
}

// withdraw answers some of one build's wants with a failure or with nothing, and stops the steps that no other needs.
func (bd *board) withdraw(b *build, chosen func(*task) bool, failure *step.Failure) {
	b.parked, b.started, b.inLine.first = slices.DeleteFunc(b.parked, chosen), slices.DeleteFunc(b.started, chosen), 0
	b.tasks = slices.DeleteFunc(b.allTasks(), func(t *task) bool {
		if !chosen(t) {
			return false
		}
		answer := &step.Answer{ID: t.id}
		if failure != nil {
			answer.Failure = new(*failure)
			answer.Failure.ID = t.id
		}
		bd.answer(b, answer)
		b.inLine.waiting -= count(t.state.waiting())
		bd.addRunning(b, -count(t.state == running))
		t.listed = slices.DeleteFunc(t.listed, func(w waiter) bool { return w.build == b })
		b.wanted.remove(t)
		t.countWaiter(b, -1)
		bd.release(b, t)
		return true
	})
}
