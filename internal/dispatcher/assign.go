package dispatcher

import (
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/likes"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An assigner decides which step gets a free slot, and on which builder.
type assigner struct {
	*board
	leases  *lessor
	results *recorder // for back-pressure

	placer  *placement.Placer
	likes   likes.Table
	meanRun time.Duration
}

// assign hands out a pool's free slots.
func (as *assigner) assign(p *pool) {
	p.Work.queue.Slots = p.Slots
	for _, b := range slices.Clone(p.Work.reserving) {
		as.honour(p, b)
	}
	// A build whose next step is too wide for every builder left is passed over until the next call.
	var passedOver []*share
	// So is a step that waits for a builder that has its inputs, but not the rest of its build.
	var setAside []queue.SetAside[*task, *buildInPool]
	tooWide, behind := math.MaxInt, as.results.ledgerIsBehind()
	for len(p.Free) > 0 || p.Widest == 0 || mayPreempt(p) && p.Work.queue.WaitsAbove(wire.Batch) {
		s, t := p.Work.queue.Next()
		if t == nil || (behind || len(p.Free) == 0) && len(passedOver) >= maxPassedOver {
			break
		}
		if t.cpus <= p.Widest {
			as.move(t, p)
		}
		if behind && s.Len() > fewClaims || as.isEarly(t, s) {
			passedOver = append(passedOver, s)
			s.PassOver(true)
			continue
		}
		if t.cpus > p.Widest {
			if s.TakeFront(); !as.settle(t) {
				as.park(t)
			}
			continue
		}
		var b *builder
		wait := false
		if t.cpus < tooWide {
			b, wait = as.place(t, s, len(setAside))
		}
		switch {
		case wait:
			if t.awaited == nil {
				t.since = as.now
			}
			t.awaited, setAside = b, append(setAside, s.TakeFront())
		case b == nil:
			tooWide, passedOver = min(tooWide, t.cpus), append(passedOver, s)
			s.PassOver(true)
		default:
			as.serve(t, s, b)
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

// lendKept gives the free slots that are kept for wide steps to users who run on fewer than the wide step's does.
// The wide step loses nothing by that once its own user runs on the fewest. It returns the builds that it has passed over.
func (as *assigner) lendKept(p *pool) (passedOver []*share) {
	for len(passedOver) < maxPassedOver && slices.ContainsFunc(p.Work.reserving, func(b *builder) bool { return b.Free() > 0 }) {
		s, t := p.Work.queue.Next()
		if t == nil {
			break
		}
		var lender *builder
		anyRicher := false
		for _, b := range p.Work.reserving {
			if b.Free() > 0 && as.mayBorrow(s, b.Work.reservation) {
				if anyRicher = true; t.fits(b) && !b.Resting() && !as.isShyOf(t, b) {
					lender = b
				}
			}
		}
		if !anyRicher {
			break
		}
		if lender == nil {
			passedOver = append(passedOver, s)
			s.PassOver(true)
			continue
		}
		s.Serve()
		as.lease(t, s, lender, false)
	}
	return passedOver
}

// lendUpwardsFor is how long the slots that are kept for a wide step go to any step of a higher priority.
// After that, a wide step within its priority's floor has its turn.
const lendUpwardsFor = time.Minute

func (as *assigner) mayBorrow(s *share, r reservation) bool {
	keeper := r.share.User()
	if s.Priority() > keeper.Priority {
		return as.now-r.since < lendUpwardsFor || s.Build.pool.Work.queue.Surplus(keeper.Priority) >= r.slots
	}
	return s.Priority() == keeper.Priority && s.User().Held() < keeper.Held()-keeper.Kept()
}

// serve gives a build its turn on b.
func (as *assigner) serve(t *task, s *share, b *builder) {
	s.Serve()
	as.keepPace(t, s)
	if !t.fits(b) {
		as.reserve(t, s, b)
	} else if short := as.shortStep(s, b); short != nil && !as.describe(t).Heavy() {
		as.lease(short, s, b, true)
	} else {
		as.lease(t, s, b, false)
	}
}

func (as *assigner) lease(t *task, share *share, b *builder, short bool) *wire.Lease {
	a := &attempt{
		name: leaseName{as.config.Term, as.nextSerial()}, key: t.taskKey, families: t.spec.Families,
		builder: b, started: as.now, onSuspect: b.Suspect(), short: short, failedRuns: t.failed, cohort: t.cohort,
	}
	as.move(t, b.Pool)
	b.Work.attempts[a.name], b.LastLeased = a, a.name.serial
	a.attach(t)
	a.charge(share)
	a.occupy(t.slotsOn(b))
	as.effects.Leased = append(as.effects.Leased, t.beginRun(b))
	as.setState(t, running)
	a.placed, t.awaited = as.placer.Start(as.describe(t), &b.Builder), nil
	as.keepWarm(t)
	lease := &wire.Lease{
		Name: a.name.wire(), Id: t.spec.ID[:], Token: as.leases.token(b.Name, a.key, a.families), Slots: int32(a.slots), Rerun: t.rerun, Nice: nice(share),
		StepName: []byte(t.spec.Name), Command: []byte(t.spec.Command), Image: t.spec.Image[:], Inputs: wire.FromMounts(t.spec.Inputs),
		Families: wire.FromDigests(a.families), Generation: t.spec.Generation, Returnable: t.recalls == 0, Tentative: t.tentative, GivesWay: as.givesWay(share),
		Sample: wire.FromMounts(as.placer.Sample(as.describe(t))), FailedRuns: uint32(t.failed),
		Preemptions: uint32(t.preemptions), BackedUp: t.backedUp,
	}
	if t.rerun {
		a.origin = a.originNow()
		lease.Origin = a.origin
	}
	if t.against != (step.ID{}) {
		lease.Against = t.spec.Against[:]
	}
	outbox := as.Fleet.Outbox(b)
	outbox.Leases = append(outbox.Leases, lease)
	return lease
}

func (t *task) slotsOn(b *builder) int {
	if t.isLastTry() {
		return max(b.Slots, t.cpus)
	}
	return t.cpus
}

func (t *task) fits(b *builder) bool { return b.Free() >= t.slotsOn(b) }

// suits reports whether b is a builder to prefer for t, when it has room.
func (t *task) suits(b *builder) bool { return b.Pool == t.pool && !b.Shunned() && b.Slots >= t.cpus }

func (t *task) startsOn(b *builder) bool {
	return t.suits(b) && b.Work.reservation.task == nil && t.fits(b)
}

// soonest returns the builder that can start t soonest, or nil if all that
// are large enough are reserved or resting.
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
		if b.Slots >= t.cpus && b.Available() && !t.keepsOff(b) &&
			(best == nil || b.Free()-t.slotsOn(b) > best.Free()-t.slotsOn(best)) {
			best = b
		}
	}
	return best
}

// A reservation keeps a builder's slots, as they come free, for one step that is
// wide. Other steps would otherwise take them for ever.
type reservation struct {
	task  *task
	share *share
	slots int
	since time.Duration
}

func (as *assigner) reserve(t *task, share *share, b *builder) {
	as.setState(t, reserved)
	b.Work.reservation = reservation{t, share, t.slotsOn(b), as.now}
	b.Pool.Work.reserving = append(b.Pool.Work.reserving, b)
	share.Keep(b.Work.reservation.slots)
	b.SetReserved(true)
}

// honour starts b's reserved step if there is room for it now, there or elsewhere.
func (as *assigner) honour(p *pool, b *builder) {
	r := b.Work.reservation
	if r.task.state != reserved {
		release(p, b)
		return
	}
	chosen := b
	if (b.Resting() || !r.task.fits(b)) && len(p.Free) > 0 {
		chosen = r.task.soonest()
	}
	if chosen == nil || chosen.Resting() || as.isShyOf(r.task, chosen) || !r.task.fits(chosen) {
		chosen = as.preempt(r.task, r.share)
	}
	if chosen != nil {
		release(p, b)
		as.lease(r.task, r.share, chosen, false)
	}
}

func release(p *pool, b *builder) {
	b.Work.reservation.share.Keep(-b.Work.reservation.slots)
	b.Work.reservation = reservation{}
	p.Work.reserving = slices.DeleteFunc(p.Work.reserving, func(other *builder) bool { return other == b })
	b.SetReserved(false)
}
