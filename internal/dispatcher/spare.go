package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Hashes divide steps evenly only when there are many, with many commands. So cells offer their spare slots to each
// other, and none stays idle in one cell while steps wait in another. A borrowed slot counts for its user in the
// lender's line, and not in the home cell's.

// spareIn returns the free slots of sound builders, unless a step waits for them.
func spareIn(p *pool) (slots int) {
	for i := 0; hasSpare(p) && i < len(p.Free); i++ {
		if b := p.Free[i]; !b.Shunned() {
			slots += b.Free() - b.Work.reservation.size.Slots
		}
	}
	return slots
}

func hasSpare(p *pool) bool {
	if len(p.Free) == 0 || p.Free[0].Shunned() || p.Work.starts.closed {
		return false
	}
	_, next := p.Work.queue.Next()
	return next == nil || !next.fits(p.Free[0])
}

func offerOf(p *pool) message.Offer {
	offer := message.Offer{Platform: p.Platform.Name, Image: p.Image, Spare: spareIn(p), Turnover: int(p.Work.turnover)}
	if offer.Spare > 0 {
		room := p.Free[0].Room().Minus(p.Free[0].Work.reservation.size)
		offer.Slots, offer.Memory = room.Slots, room.Memory
	}
	if mayPreempt(p) && !p.Work.queue.WaitsAbove(wire.Batch) {
		offer.Stoppable = p.Work.queue.Surplus(wire.Batch)
	}
	return offer
}

// currentOffers makes them anew at each tick, and when a pool has come to have spare slots, or has ceased to.
func (d *Dispatcher) currentOffers() *message.Offers {
	for _, p := range d.Fleet.Staffed {
		if spare := hasSpare(p); spare != p.Work.offered {
			p.Work.offered, d.offersDue = spare, true
		}
	}
	if d.offersDue || d.offers == nil {
		next := &message.Offers{}
		for _, p := range d.Fleet.Staffed {
			if offer := offerOf(p); offer.Spare+offer.Stoppable+offer.Turnover > 0 {
				next.Pools = append(next.Pools, offer)
			}
		}
		if d.offersDue = false; d.offers == nil || !slices.Equal(next.Pools, d.offers.Pools) {
			d.offers = next
		}
	}
	return d.offers
}

// offerFor returns an offer under which t would start at once, or nil.
func (p *peer) offerFor(t *task, priority wire.Priority) *message.Offer {
	for i := range p.offers {
		offer := &p.offers[i]
		if offer.Platform != t.pool.Platform.Name || !t.runsOn(offer.Image) {
			continue
		}
		fits := offer.Slots >= t.need.Slots && offer.Memory >= max(t.need.Memory, t.most, t.guess, t.learnt)
		if fits && offer.Spare >= t.need.Slots ||
			priority > wire.Batch && offer.Stoppable > 0 && offer.Spare+offer.Stoppable >= t.need.Slots {
			return offer
		}
	}
	return nil
}

// lenderWithRoom returns the cell that offers t the most, or nil. One on whose builders t has been tried comes last,
// and only if those of this cell are no better.
func (ep *epoch) lenderWithRoom(t *task, priority wire.Priority) (best *peer) {
	var bestRank [2]int
	for _, p := range ep.peers {
		offer := p.offerFor(t, priority)
		if offer == nil || t.holdersIn(p) == 0 {
			continue
		}
		untried := t.isUntroubled() || ep.untriedIn(t, p) > 0
		rank := [2]int{count(untried), offer.Spare}
		if (best == nil || slices.Compare(rank[:], bestRank[:]) > 0) && (untried || !t.hasUntried()) {
			best, bestRank = p, rank
		}
	}
	return best
}

// hasOffer reports whether any other cell has something left to lend of a pool's platform.
func (ep *epoch) hasOffer(p *pool) bool {
	return slices.ContainsFunc(ep.peers, func(lender *peer) bool {
		return slices.ContainsFunc(lender.offers, func(offer message.Offer) bool {
			return offer.Platform == p.Platform.Name && offer.Spare+offer.Stoppable > 0
		})
	})
}

// fewPassedOver bounds the search for a build whose next step some offer fits, but for the first in each tick.
const fewPassedOver = 4

// borrowSpare gives the slots that other cells offer to the steps that wait for p, in their turns.
func (d *Dispatcher) borrowSpare(p *pool) {
	if p.Work.queued+len(p.Work.reserving) == 0 || !d.hasOffer(p) {
		return
	}
	for _, b := range slices.Clone(p.Work.reserving) {
		r := b.Work.reservation
		if r.task.state != reserved || r.share.Build.dropped {
			continue
		}
		// Its place here is worth more than one in another line, so it goes only for room that is free.
		if lender := d.lenderForSpare(r.task, wire.Batch); lender != nil {
			release(p, b)
			d.borrowAt(r.task, r.share, lender)
		}
	}
	var served, passedOver []*share
	most := fewPassedOver
	if p.Work.searchedOffers != d.now {
		most, p.Work.searchedOffers = maxPassedOver, d.now
	}
	for len(passedOver) < most && d.hasOffer(p) {
		s, t := p.Work.queue.Next()
		if t == nil {
			break
		}
		d.describe(t)
		lender := d.lenderForSpare(t, s.Priority())
		if lender == nil {
			s.PassOver(true)
			passedOver = append(passedOver, s)
			continue
		}
		u := d.urgencyOf(t, s)
		if d.mustWait(t, s, u) {
			holdBack(p, s)
			continue
		}
		s.Serve()
		s.Hold(1) // only so that users take turns
		d.keepPace(t, s, u)
		d.borrowAt(t, s, lender)
		served = append(served, s)
	}
	for _, s := range served {
		s.Hold(-1)
	}
	for _, s := range passedOver {
		s.PassOver(false)
	}
}

// lenderForSpare passes over the steps that wait here for a reason, and those that are another cell's.
func (ep *epoch) lenderForSpare(t *task, priority wire.Priority) *peer {
	if t.lent || t.awaited != nil || t.isLastTry() {
		return nil
	}
	return ep.lenderWithRoom(t, priority)
}

func (d *Dispatcher) borrowAt(t *task, s *share, lender *peer) {
	d.ask(t, message.InLine)
	d.request(t, lender, s.Build.build)
}

// borrowBackup asks for a second run of t, in a cell that has a slot to spare.
func (bd *board) borrowBackup(t *task) {
	if lender := bd.lenderWithRoom(t, wire.Batch); lender != nil && t.borrowing == nil {
		bd.borrowings.begin(t, message.ForBackup, bd.now)
		bd.request(t, lender, t.topBuild())
	}
}
