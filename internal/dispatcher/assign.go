package dispatcher

import (
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
)

// assign hands out a pool's free slots.
func (d *Dispatcher) assign(p *pool) {
	for _, b := range slices.Clone(p.Work.reserving) {
		d.honour(p, b)
	}
	// A build whose next step is too wide for every builder left is passed over until the next call.
	var passedOver []*share
	// So is a step that waits for a builder that has its inputs, but not the rest of its build.
	var setAside []queue.SetAside[*task, *buildInPool]
	tooWide, behind := math.MaxInt, d.ledgerIsBehind()
	for len(p.Free) > 0 || p.Widest == 0 {
		s, t := p.Work.queue.Next()
		if t == nil || behind && len(passedOver) >= maxPassedOver {
			break
		}
		if t.cpus <= p.Widest {
			d.move(t, p)
		}
		if behind && s.Len() > fewClaims || d.isEarly(t, s) {
			passedOver = append(passedOver, s)
			s.PassOver(true)
			continue
		}
		if t.cpus > p.Widest {
			if s.TakeFront(); !d.settle(t) {
				d.park(t)
			}
			continue
		}
		var b *builder
		wait := false
		if t.cpus < tooWide {
			b, wait = d.place(t, s, len(setAside))
		}
		switch {
		case wait:
			if t.awaited == nil {
				t.since = d.now
			}
			t.awaited, setAside = b, append(setAside, s.TakeFront())
		case b == nil:
			tooWide, passedOver = min(tooWide, t.cpus), append(passedOver, s)
			s.PassOver(true)
		default:
			d.serve(t, s, b)
		}
	}
	passedOver = append(passedOver, d.lendKept(p)...)
	for _, s := range passedOver {
		s.PassOver(false)
	}
	for _, c := range setAside {
		c.PutBack()
	}
}

// lendKept gives the free slots that are kept for wide steps to users who run on fewer than the wide step's does.
// The wide step loses nothing by that once its own user runs on the fewest. It returns the builds that it has passed over.
func (d *Dispatcher) lendKept(p *pool) (passedOver []*share) {
	for len(passedOver) < maxPassedOver && slices.ContainsFunc(p.Work.reserving, func(b *builder) bool { return b.Free() > 0 }) {
		s, t := p.Work.queue.Next()
		if t == nil {
			break
		}
		var lender *builder
		anyRicher := false
		for _, b := range p.Work.reserving {
			if keeper := b.Work.reservation.share.User(); b.Free() > 0 && s.User().Held() < keeper.Held()-keeper.Kept() {
				if anyRicher = true; t.fits(b) && !b.Resting() && !d.isShyOf(t, b) {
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
		d.lease(t, s, lender, false)
	}
	return passedOver
}

// serve gives a build its turn on b.
func (d *Dispatcher) serve(t *task, s *share, b *builder) {
	s.Serve()
	d.keepPace(t, s)
	if !t.fits(b) {
		d.reserve(t, s, b)
	} else if short := d.shortStep(s, b); short != nil && !d.describe(t).Heavy() {
		d.lease(short, s, b, true)
	} else {
		d.lease(t, s, b, false)
	}
}

// aloneAfterLosses is when a step begins to get whole builders, so that if it
// is what kills them, its neighbours are not blamed. Kills count too, since its neighbours may be what takes the memory.
const aloneAfterLosses = 2

func (t *task) slotsOn(b *builder) int {
	if t.losses+t.kills-t.hearsay >= aloneAfterLosses {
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
	if t.fits(p.Free[0]) {
		return p.Free[0]
	}
	var best *builder
	for _, b := range p.Members {
		if b.Slots >= t.cpus && b.Available() &&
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
}

func (d *Dispatcher) reserve(t *task, share *share, b *builder) {
	d.setState(t, reserved)
	b.Work.reservation, b.Pool.Work.reserving = reservation{t, share, t.slotsOn(b)}, append(b.Pool.Work.reserving, b)
	share.Keep(b.Work.reservation.slots)
	b.SetReserved(true)
}

// honour starts b's reserved step if there is room for it now, there or elsewhere.
func (d *Dispatcher) honour(p *pool, b *builder) {
	r := b.Work.reservation
	if r.task.state != reserved {
		release(p, b)
		return
	}
	chosen := b
	if (b.Resting() || !r.task.fits(b)) && len(p.Free) > 0 {
		chosen = r.task.soonest()
	}
	if chosen != nil && !chosen.Resting() && !d.isShyOf(r.task, chosen) && r.task.fits(chosen) {
		release(p, b)
		d.lease(r.task, r.share, chosen, false)
	}
}

func release(p *pool, b *builder) {
	b.Work.reservation.share.Keep(-b.Work.reservation.slots)
	b.Work.reservation = reservation{}
	p.Work.reserving = slices.DeleteFunc(p.Work.reserving, func(other *builder) bool { return other == b })
	b.SetReserved(false)
}
