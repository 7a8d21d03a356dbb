package dispatcher

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file borrows builders for the steps that are parked. It asks one cell at a time, so that only one keeps room.
// A step lacks a builder only once all have declined.

// askAgainAfter is the pause once all cells have declined.
const askAgainAfter = time.Second

// asLender is what a home cell knows of a peer.
type asLender struct {
	greeted      bool          // on the present stream
	awaitedUntil time.Duration // for its greeting, or 0
	heard        bool          // it has greeted this epoch, or its time for that is up
	requests     map[leaseName]*task
	// Guests stand for its builders, while those have this cell's leases. They are in no pool, and not in the fleet.
	guests      []*builder
	unconfirmed map[leaseName]*attempt // from earlier streams
}

// A borrowing is a parked task's search for a lender.
type borrowing struct {
	lender   *peer // that has its request, or nil
	name     leaseName
	priority wire.Priority // of that request
	queued   bool          // likewise

	asked   int           // of the peers, in this round
	refused bool          // by all, in the last round
	next    time.Duration // when the next round may begin
}

// mayBorrow reports whether some other cell may yet have a builder for a parked step.
func (t *task) mayBorrow() bool { return t.borrowing != nil && !t.borrowing.refused }

// awaitsGreetings reports whether steps of earlier epochs may be running, unknown, on other cells' builders.
func (tm *term) awaitsGreetings() bool {
	return slices.ContainsFunc(tm.peers, func(p *peer) bool { return !p.heard })
}

func (bd *board) beginBorrowing(t *task) {
	if len(bd.peers) > 0 && !t.lent && t.borrowing == nil {
		t.borrowing, bd.toBorrow = &borrowing{}, append(bd.toBorrow, t)
	}
}

// withdrawRequest also returns any grant that is on its way.
func (t *task) withdrawRequest() {
	if p := t.borrowing.lender; p != nil {
		p.message().Returned = append(p.message().Returned, t.borrowing.name.wire())
		t.forgetRequest()
	}
}

func (t *task) forgetRequest() {
	w := t.borrowing
	delete(w.lender.requests, w.name)
	w.lender, w.queued = nil, false
}

// tickBorrowing comes before the parked steps are judged.
func (d *Dispatcher) tickBorrowing(everySecond bool) {
	for _, p := range d.peers {
		if p.awaitedUntil > 0 && d.now >= p.awaitedUntil {
			d.stopAwaiting(p)
		}
		for i := 0; everySecond && i < len(p.guests); i++ {
			d.dropStuck(p.guests[i])
		}
	}
	for i := 0; len(d.peers) > 0 && i < len(d.Fleet.Pools); i++ {
		for _, t := range d.Fleet.Pools[i].Work.parked {
			w := t.borrowing
			if w == nil {
				continue
			}
			if w.queued {
				t.excused = d.now
			}
			if keenest := t.keenest(); w.lender != nil && keenest != nil && keenest.priority != w.priority {
				t.withdrawRequest()
				w.asked--
			}
			if w.lender == nil && d.now >= w.next {
				d.toBorrow = append(d.toBorrow, t)
			}
		}
	}
}

func (d *Dispatcher) askForParked() {
	// Until then, a parked step may be running somewhere. The next tick lists it again.
	for i := 0; i < len(d.toBorrow) && d.hasOwnBuildersBack() && !d.awaitsGreetings(); i++ {
		if t := d.toBorrow[i]; t.borrowing != nil && t.borrowing.lender == nil && t.needed > 0 {
			d.askNext(t)
		}
	}
	d.toBorrow = nil
}

func (d *Dispatcher) askNext(t *task) {
	w, b := t.borrowing, t.keenest()
	for ; w.asked < len(d.peers) && w.lender == nil; w.asked++ {
		if p := d.peers[w.asked]; p.greeted {
			w.lender = p
		}
	}
	if w.lender == nil {
		w.asked, w.next = 0, d.now+askAgainAfter
		w.refused = !slices.ContainsFunc(d.peers, func(p *peer) bool { return p.awaitedUntil > 0 })
		return
	}
	w.name, w.priority = d.nextLeaseName(), b.priority
	request := message.LoanRequest{
		Name: w.name.wire(), Task: t.spec, Remaining: t.remaining, Build: b.id, User: b.user, Priority: b.priority,
		Memory: t.need.Memory, Disk: t.need.Disk, Guess: max(t.most, t.guess, t.learnt), Alone: t.isLastTry(),
	}
	for _, spoiler := range t.spoilers {
		request.Avoid = append(request.Avoid, spoiler.Name)
	}
	w.lender.requests[w.name], w.lender.message().Requests = t, append(w.lender.message().Requests, request)
}

func (d *Dispatcher) hearLender(p *peer, loans *message.Loans) {
	for _, name := range loans.Queued {
		if t := p.requests[toLeaseName(name)]; t != nil {
			t.borrowing.queued, t.borrowing.refused = true, false
		}
	}
	for _, name := range loans.Declined {
		if t := p.requests[toLeaseName(name)]; t != nil {
			t.forgetRequest()
			d.toBorrow = append(d.toBorrow, t)
		}
	}
	for _, grant := range loans.Grants {
		d.takeGrant(p, grant)
	}
	for _, from := range loans.FromBuilders {
		d.hearGuest(p, from)
	}
	for _, lost := range loans.Lost {
		if g := p.guestNamed(lost.Builder); g != nil && g.Work.attempts[toLeaseName(lost.Name)] != nil {
			d.lose(g.Work.attempts[toLeaseName(lost.Name)], lost.Counts)
		}
	}
	if loans.Greeted {
		p.greeted = true
		d.stopAwaiting(p)
	}
}

func (d *Dispatcher) takeGrant(p *peer, grant message.Grant) {
	t := p.requests[toLeaseName(grant.Name)]
	if t == nil { // it has been returned
		return
	}
	if t.needed == 0 || grant.Memory < t.need.Memory { // its builds have changed since the request
		t.withdrawRequest()
		t.borrowing.asked--
		return
	}
	t.forgetRequest()
	room := fleet.Size{Slots: grant.Slots, Memory: grant.Memory}
	d.leaseAs(toLeaseName(grant.Name), t, t.keenest().shareIn(t.pool), p.guest(grant.Builder, grant.State), room, false)
}

func (d *Dispatcher) hearGuest(p *peer, from message.FromBuilder) {
	g, repeated := p.guest(from.Builder, from.Message.GetState()), from.Message.GetRunning()
	if from.Hello {
		g.Awaited = p.awaitedUntil > 0
		for _, lease := range repeated {
			delete(p.unconfirmed, toLeaseName(lease.GetName()))
			d.restate(g, lease)
		}
		repeated = nil
	}
	d.takeNews(g, from.Message, repeated)
}

func (p *peer) guestNamed(name string) *builder {
	if at := slices.IndexFunc(p.guests, func(g *builder) bool { return g.Name == name }); at >= 0 {
		return p.guests[at]
	}
	return nil
}

func (p *peer) guest(name string, state *wire.BuilderState) *builder {
	g := p.guestNamed(name)
	if g == nil {
		g = &builder{Work: builderWork{attempts: map[leaseName]*attempt{}, guest: true}}
		g.Name, p.guests = name, append(p.guests, g)
	}
	g.DescribeGuest(state)
	return g
}

func (d *Dispatcher) loseLender(p *peer) {
	for _, name := range slices.SortedFunc(maps.Keys(p.requests), leaseName.compare) {
		t := p.requests[name]
		t.forgetRequest()
		d.toBorrow = append(d.toBorrow, t)
	}
	if p.greeted = false; p.awaitedUntil == 0 {
		p.awaitedUntil = d.now + greetingPatience
	}
	for _, g := range p.guests {
		maps.Copy(p.unconfirmed, g.Work.attempts)
	}
}

// stopAwaiting gives up on the attempts that a lender's builders have not restated.
func (d *Dispatcher) stopAwaiting(p *peer) {
	for _, a := range slices.SortedFunc(maps.Values(p.unconfirmed), compareAttempts) {
		if a.builder.Work.attempts[a.name] == a {
			d.lose(a, true)
		}
	}
	clear(p.unconfirmed)
	p.awaitedUntil, p.heard = 0, true
}

func (d *Dispatcher) flushLender(p *peer) {
	for _, g := range p.guests {
		if unsent := g.Unsent(); unsent != nil {
			p.message().ToBuilders = append(p.message().ToBuilders, message.ToBuilder{Builder: g.Name, Message: unsent})
		}
	}
	p.guests = slices.DeleteFunc(p.guests, func(g *builder) bool { return len(g.Work.attempts) == 0 })
}
