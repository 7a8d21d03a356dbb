package dispatcher

import (
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxPassedOver bounds the search, in one call, for a build whose next step can start.
// While slots are free, it goes on to the end once in each tick.
const maxPassedOver = 256

// An assigner decides which step gets a free slot, and on which builder.
type assigner struct {
	*estimator
	leases *leaseKeeper
	pace   *pacer
	room   *preemptor
}

// assign hands out a pool's free slots.
func (as *assigner) assign(p *pool) {
	p.Work.queue.Slots = p.Slots
	wakeContested(p)
	for _, b := range slices.Clone(p.Work.reserving) {
		as.honour(p, b)
	}
	// A build whose next step is too wide for every builder left is passed over until the next call.
	var passedOver []*share
	// So is a step that waits for a builder that has its inputs, but not the rest of its build.
	var setAside []queue.SetAside[*task, *buildInPool]
	tooWide := fleet.Size{Slots: math.MaxInt, Memory: math.MaxInt64}
	thorough := p.Work.searched != as.now
	p.Work.searched = as.now
	guessed := len(p.Work.guesses.running) > 0
	for len(p.Free) > 0 || p.Widest == 0 || guessed || hasIdleResort(p) ||
		mayPreempt(p) && p.Work.queue.WaitsAbove(wire.Batch) {
		s, t := p.Work.queue.Next()
		if t == nil || (!thorough || len(p.Free) == 0) && len(passedOver) >= maxPassedOver {
			break
		}
		if p.Holds(t.need) {
			as.move(t, p)
		}
		if t.learnt > 0 { // steps like it may have run while it was in line
			as.guessMemory(t)
		}
		u := as.pace.urgencyOf(t, s)
		if p.Holds(t.need) && (as.pace.mustWait(t, s, u) || as.pace.awaitsStart(t, p, u)) {
			holdBack(p, s)
			continue
		}
		if !p.Holds(t.need) {
			if s.TakeFront(); !as.settle(t) {
				as.park(t)
			}
			continue
		}
		var b *builder
		wait := false
		if !t.size().Holds(tooWide) {
			b, wait = as.place(t, s, u, len(setAside))
		}
		if b == nil && !wait {
			b = t.lastResort()
		}
		switch {
		case wait:
			if t.awaited == nil {
				t.since = as.now
			}
			t.awaited, setAside = b, append(setAside, s.TakeFront())
		case b == nil:
			if tooWide.Holds(t.size()) {
				tooWide = t.size()
			}
			if max(t.size().Memory, t.need.Disk) > 0 && len(p.Free) > 0 && len(setAside) < maxPassedOver {
				// Smaller ones may follow.
				setAside = append(setAside, s.TakeFront())
				continue
			}
			passedOver = append(passedOver, s)
			s.PassOver(true)
		default:
			as.serve(t, s, u, b)
		}
	}
	passedOver = append(passedOver, as.lendKept(p)...)
	for _, s := range passedOver {
		s.PassOver(false)
	}
	for _, c := range setAside {
		c.PutBack()
	}
}

// serve gives a build its turn on b.
func (as *assigner) serve(t *task, s *share, u urgency, b *builder) {
	s.Serve()
	as.pace.keepPace(t, s, u)
	if !b.Room().Holds(t.sizeOn(b)) { // room that t has made is its own, even on a builder that is kept for another
		as.reserve(t, s, b)
	} else if slow := t.trial(u); slow != nil {
		as.lease(t, s, slow, false)
	} else if short := as.pace.shortStep(s, u, b); short != nil && !as.describe(t).Heavy() {
		as.lease(short, s, b, true)
	} else {
		as.lease(t, s, b, false)
	}
}

// lease returns nil for the task of a loan, whose lease is its home cell's to write.
func (as *assigner) lease(t *task, share *share, b *builder, short bool) *wire.Lease {
	if as.move(t, b.Pool); t.lent {
		as.grant(t, share, b)
		return nil
	}
	return as.leaseAs(as.nextLeaseName(), t, share, b, t.sizeOn(b), short)
}

func (as *assigner) leaseAs(
	name leaseName, t *task, share *share, b *builder, size fleet.Size, short bool,
) *wire.Lease {
	a := &attempt{
		name: name, key: t.taskKey, families: t.spec.Families,
		builder: b, started: as.now, onSuspect: b.Suspect(), short: short, failedRuns: t.failed, cohort: t.cohort,
		saturated: b.Saturated, owner: share.Build.build,
	}
	u := as.pace.urgencyOf(t, share)
	if u.slack > 0 {
		a.paced = &t.pacemaker(share).pace
	}
	if t.aboveBatch == 0 && as.counts.of[t.id].stops >= MaxPreemptions {
		a.final = b.Pool
	}
	b.Work.attempts[a.name], b.LastLeased = a, a.name.serial
	a.attach(t)
	a.charge(share)
	a.memory = size.Memory
	a.occupy(size.Slots)
	as.countStart(a, share)
	as.effects.Leased = append(as.effects.Leased, t.beginRun(b, as.now))
	as.setState(t, running)
	t.keptOff, t.askedForRetry = nil, false
	if t.awaited = nil; !a.isBorrowed() {
		a.placed = as.placer.Start(as.describe(t), &b.Builder)
		as.keepWarm(t)
	}
	lease := &wire.Lease{
		Name: a.name.wire(), Id: t.spec.ID[:], Token: as.leases.token(b.Name, a.key, a.families, as.routeOf(t)),
		Slots: int32(a.slots), Rerun: t.rerun, Nice: u.nice,
		StepName: []byte(t.spec.Name), Command: []byte(t.spec.Command),
		Image: t.spec.Image[:], Inputs: wire.FromMounts(t.spec.Inputs),
		Families: wire.FromDigests(a.families), Generation: t.spec.Generation, Returnable: t.recalls == 0,
		Sample: wire.FromMounts(as.placer.TakeSample(as.describe(t))), FailedRuns: uint32(t.failed),
		BackedUp: t.backedUp, Memory: a.memory, Usual: t.usual.Microseconds(), Tentative: t.tentative,
		Unhurried: u.unhurried, User: []byte(a.owner.user), Backdate: uint32(a.owner.backdate),
	}
	if t.rerun {
		a.origin = a.originNow()
		lease.Origin = a.origin
		lease.Backdate = 0 // it may bring back bytes that others count on for the whole retention time
	} else {
		lease.Origin = &wire.Origin{Build: a.owner.id}
	}
	if t.spec.Command.Fetch() != nil {
		lease.FetchFrom, lease.Origin.Urls = as.config.FetchFrom(), t.urls
	}
	if t.against != (step.ID{}) {
		lease.Against = t.spec.Against[:]
	}
	outbox := as.Fleet.Outbox(b)
	outbox.Leases = append(outbox.Leases, lease)
	return lease
}

// leaseForNobody charges the slots of a task that no build wants to a share of its own.
func (as *assigner) leaseForNobody(t *task, b *builder) *wire.Lease {
	t.pool.Work.tasks++
	return as.lease(t, as.newBuild("", "", false).shareIn(&pool{}), b, false)
}

// suits reports whether b is a builder to prefer for t, when it has room.
func (t *task) suits(b *builder) bool {
	return b.Pool == t.pool && !b.Shunned() && b.Size().Holds(t.size()) && !t.avoids(b)
}

func (t *task) startsOn(b *builder) bool { return t.suits(b) && t.fits(b) }

// soonest returns the builder that can start t soonest, or nil if all that
// are large enough are resting, or reserved and without room.
func (t *task) soonest() *builder {
	p := t.pool
	if len(p.Free) == 0 {
		return nil
	}
	if t.fits(p.Free[0]) && !t.keepsOff(p.Free[0]) {
		return p.Free[0]
	}
	var best *builder
	for _, b := range p.Members {
		if b.Size().Holds(t.size()) && (b.Available() || !b.Resting() && t.fits(b)) && !t.keepsOff(b) &&
			(best == nil || t.spareOn(b) > t.spareOn(best)) {
			best = b
		}
	}
	return best
}
