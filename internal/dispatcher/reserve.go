package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
)

// A reservation keeps a builder's slots and memory, as they come free, for one step that is wide. Other steps would
// otherwise take them for ever. They may have all that it does not need, and borrow the rest as mayBorrow says.
type reservation struct {
	task   *task
	share  *share // at whose turn it was made, and for which the slots count
	size   fleet.Size
	since  time.Duration // when it was made
	serial uint64        // of the latest lease before it
	looks  int           // how often other builders were considered; each time, the next othersPerTick are
	looked time.Duration // when other builders were last considered
}

const (
	// lendUpwardsFor is how long what is kept goes to any step of a higher priority.
	// After that, a wide step within its priority's floor has its turn.
	lendUpwardsFor = time.Minute
	// othersPerTick bounds the builders that a reservation looks at, since a full pool has one on nearly each.
	othersPerTick = 64
	// idleFor is how long what is kept may stand idle behind steps that do not end.
	// Most steps end sooner, and lending delays the wide step by a round.
	idleFor = 3 * time.Second
)

func (as *assigner) reserve(t *task, share *share, b *builder) {
	as.setState(t, reserved)
	size := t.sizeOn(b)
	b.Work.reservation = reservation{task: t, share: share, size: size, since: as.now, serial: as.serial}
	b.Pool.Work.reserving = append(b.Pool.Work.reserving, b)
	share.Keep(size.Slots)
	b.SetReserved(size.Slots)
}

func release(p *pool, b *builder) {
	b.Work.reservation.share.Keep(-b.Work.reservation.size.Slots)
	b.Work.reservation = reservation{}
	p.Work.reserving = slices.DeleteFunc(p.Work.reserving, func(other *builder) bool { return other == b })
	b.SetReserved(0)
}

// honour starts b's reserved step if there is room for it now, there or elsewhere.
func (as *assigner) honour(p *pool, b *builder) {
	r := b.Work.reservation
	// Builds that have joined or left may have changed the step's size, or its priority.
	if r.task.state != reserved || !b.Size().Holds(r.task.size()) || r.share.Build.dropped ||
		r.task.topBuild().priority != r.share.Priority() {
		as.giveUp(p, b)
		return
	}
	others := p.Free[:min(len(p.Free), 1)]
	if r.looked != as.now {
		from := r.looks % (len(p.Free)/othersPerTick + 1) * othersPerTick
		b.Work.reservation.looks++
		others, b.Work.reservation.looked = p.Free[from:min(from+othersPerTick, len(p.Free))], as.now
	}
	takes := func(b *builder) bool { return !b.Resting() && r.task.fits(b) && !as.mustAvoid(r.task, b) }
	chosen := b
	if !takes(b) {
		if at := slices.IndexFunc(others, takes); at >= 0 {
			chosen = others[at]
		} else {
			chosen = as.room.preempt(r.task, r.share)
		}
	}
	if chosen != nil {
		release(p, b)
		as.lease(r.task, r.share, chosen, false)
	}
}

// giveUp puts b's reserved step back in line.
func (bd *board) giveUp(p *pool, b *builder) {
	if t := b.Work.reservation.task; t != nil {
		if release(p, b); t.state == reserved {
			bd.enqueue(t)
		}
	}
}

// lendKept hands out the free slots that are kept for wide steps. It returns the builds that it has passed over.
func (as *assigner) lendKept(p *pool) (passedOver []*share) {
	hasRoom := func(b *builder) bool { return b.Free() > 0 }
	for len(passedOver)*len(p.Work.reserving) < maxPassedOver && slices.ContainsFunc(p.Work.reserving, hasRoom) {
		s, t := p.Work.queue.Next()
		if t == nil {
			break
		}
		as.describe(t)
		lender := slices.IndexFunc(p.Work.reserving, func(b *builder) bool {
			return t.fitsIn(b, b.Room()) && !b.Resting() && as.mayBorrow(t, s, b) && !as.mustAvoid(t, b)
		})
		if lender < 0 {
			passedOver = append(passedOver, s)
			s.PassOver(true)
			continue
		}
		s.Serve()
		as.lease(t, s, p.Work.reserving[lender], false)
	}
	return passedOver
}

// mayBorrow lends to a higher priority, and to users who run on fewer slots than the wide step's does: that one
// loses nothing by it once it runs on the fewest. It also lends to anyone while the wide step would have to wait anyway.
func (as *assigner) mayBorrow(t *task, s *share, b *builder) bool {
	r := &b.Work.reservation
	keeper, waited := r.share.User(), as.now-r.since
	switch {
	case s.Priority() > keeper.Priority &&
		(waited < lendUpwardsFor || b.Pool.Work.queue.Surplus(keeper.Priority) >= r.size.Slots):
	case s.Priority() == keeper.Priority && s.User().Held() < keeper.Busy():
	default:
		past, _ := as.history.Times(t.historyKey)
		return waited >= max(idleFor, past.Longest) && as.isBlocked(b)
	}
	return true
}

// isBlocked reports whether steps from before b's reservation are still in its way. Once they have ended nothing more
// is lent for this reason, so the wide step waits for one round of borrowers at most.
func (ep *epoch) isBlocked(b *builder) bool {
	r, room := &b.Work.reservation, b.Size()
	for a := range occupants(b) {
		if !ep.gave(a.name) || a.name.serial <= r.serial {
			room = room.Minus(a.size())
		}
	}
	return !room.Holds(r.size)
}
