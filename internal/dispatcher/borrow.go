package dispatcher

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file asks other cells for room. A step asks one cell at a time, so that only one keeps room for it. Invariants:
//   - A step is parked only if no cell has a builder for it. Otherwise it is queued here, or is asking.
//   - A step that is asking has a request with some lender, or is listed for the next Flush or the next Tick.

// asLender is what a home cell knows of a peer.
type asLender struct {
	greeted      bool                // on the present stream
	awaitedUntil time.Duration       // for its greeting, or 0
	heard        bool                // it has greeted this epoch, or its time for that is up
	requests     map[leaseName]*task // that it has yet to grant or decline
	offers       []message.Offer     // less what has been asked for since
	// Guests stand for its builders, while those have this cell's leases. They are in no pool, and not in the fleet.
	guests      []*builder
	unconfirmed map[leaseName]*attempt // from earlier streams
}

// A borrowing is a step's search for a lender: while it is asking, while it also waits here, or for its backup.
type borrowing struct {
	terms  message.LoanTerms
	since  time.Duration // when the search began
	lender *peer         // that has its request, or nil
	name   leaseName     // of the request, and of the lease that may follow
	build  *build        // at whose turn it was asked for
	queued bool          // the lender has said that it must wait
	quota  *quota        // of which it is a part, if any
	// Lenders that have declined it, and will again unless their builders change.
	declined []*peer
}

// borrowings are those of one cell.
type borrowings struct {
	all    []*task // that have one, and some that had
	unsent []*task // that need a lender at the next Flush, and some that did
}

func (bs *borrowings) begin(t *task, terms message.LoanTerms, now time.Duration) *borrowing {
	if t.borrowing == nil {
		bs.all = append(bs.all, t)
	}
	t.borrowing = &borrowing{terms: terms, since: now}
	return t.borrowing
}

// holdersIn returns how many builders of another cell could run t.
func (t *task) holdersIn(p *peer) (builders int) {
	for _, pool := range t.pool.Platform.Pools {
		if t.runsOn(pool.Image) {
			builders += pool.HoldersIn(p.number, t.need)
		}
	}
	return builders
}

// isHeldElsewhere reports whether t could borrow a builder.
func (ep *epoch) isHeldElsewhere(t *task) bool {
	return !t.lent && slices.ContainsFunc(ep.peers, func(p *peer) bool { return t.holdersIn(p) > 0 })
}

// ask takes t out of this cell's line. The next Flush chooses a lender, unless the caller does.
func (bd *board) ask(t *task, terms message.LoanTerms) {
	if !t.state.waiting() {
		t.enqueued = bd.now
	}
	bd.setState(t, asking)
	bd.borrowings.begin(t, terms, bd.now)
	bd.borrowings.unsent = append(bd.borrowings.unsent, t)
}

// triedOn returns the builders on which t has failed or was lost, once for each time.
func (t *task) triedOn() []string {
	names := slices.Clone(t.failedOn)
	for _, b := range t.lostOn {
		names = append(names, b.Name)
	}
	return names
}

// hasUntried reports whether a builder of this cell could run t, and has yet to fail or lose it.
func (t *task) hasUntried() bool { return t.hasBuilderBelow(1) }

// untriedIn returns how many of another cell's builders may be so.
func (ep *epoch) untriedIn(t *task, p *peer) int {
	builders := t.holdersIn(p)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(t.triedOn()))) {
		builders -= count(ep.guests[name] != nil && ep.guests[name].Work.lender == p)
	}
	return builders
}

func (ep *epoch) hasUntriedElsewhere(t *task) bool {
	return slices.ContainsFunc(ep.peers, func(p *peer) bool { return ep.untriedIn(t, p) > 0 })
}

// retryElsewhere has t ask for a builder on which it has yet to be tried, if only other cells have such.
func (bd *board) retryElsewhere(t *task) bool {
	if t.lent || t.isUntroubled() || t.awaitsAdmission() || t.hasUntried() || !bd.hasUntriedElsewhere(t) {
		return false
	}
	bd.ask(t, message.ForRetry)
	return true
}

// endBorrowing also returns any grant that is on its way.
func (t *task) endBorrowing() {
	if w := t.borrowing; w.lender != nil {
		w.lender.message().Returned = append(w.lender.message().Returned, w.name.wire())
		t.forgetRequest()
	}
	t.borrowing = nil
}

func (t *task) forgetRequest() {
	w := t.borrowing
	delete(w.lender.requests, w.name)
	if w.quota != nil {
		w.quota.open--
	}
	w.lender, w.queued, w.quota = nil, false, nil
}

// noteTaken says that the lender has not declined the request.
func (w *borrowing) noteTaken() {
	if w.queued = true; w.quota != nil {
		w.quota.taken = true
	}
}

// takeBack ends a search, and puts its step in line anew. It may then be asking again.
func (bd *board) takeBack(t *task) {
	if t.endBorrowing(); t.state == asking {
		bd.enqueue(t)
	}
}

func (d *Dispatcher) sendRequests() {
	if !d.knowsTheFarm() { // until then, the step may be running somewhere
		return
	}
	for ; len(d.borrowings.unsent) > 0; d.borrowings.unsent = d.borrowings.unsent[1:] {
		t := d.borrowings.unsent[0]
		w := t.borrowing
		if w == nil || w.lender != nil || t.needed == 0 {
			continue
		}
		switch lender := d.chooseLender(t); {
		case lender != nil:
			d.request(t, lender, t.topBuild())
		case w.terms != message.InLine || !d.isHeldElsewhere(t):
			d.takeBack(t)
		default: // the next Tick lists it again
			w.declined = nil
		}
	}
}

// chooseLender prefers the cell on whose builders t has been tried least, and then one with room. Among those without,
// it chooses by lot, in proportion to their builders.
func (d *Dispatcher) chooseLender(t *task) (best *peer) {
	var bestRank, lots int
	for _, p := range d.peers {
		holders, untried := t.holdersIn(p), d.untriedIn(t, p) > 0
		if !p.greeted || holders == 0 || slices.Contains(t.borrowing.declined, p) ||
			t.borrowing.terms == message.ForRetry && !untried {
			continue
		}
		rank := 1 + 2*count(untried) + count(p.offerFor(t, t.topBuild().priority) != nil)
		if rank > bestRank {
			bestRank, lots = rank, 0
		}
		if rank == bestRank {
			if lots += holders; int(d.nextSerial()*stride>>3%uint64(lots)) < holders {
				best = p
			}
		}
	}
	return best
}

func (bd *board) request(t *task, p *peer, b *build) {
	w := t.borrowing
	w.lender, w.name, w.build = p, bd.nextLeaseName(), b
	request := bd.claimFor(t, w.name, b)
	request.Terms, request.Alone = w.terms, t.isLastTry()
	request.Memory, request.Disk, request.Guess = t.need.Memory, t.need.Disk, max(t.most, t.guess, t.learnt)
	request.FailedOn, request.Avoid = slices.Clone(t.failedOn), t.triedOn()[len(t.failedOn):]
	for _, a := range t.attempts {
		request.Avoid = append(request.Avoid, a.builder.Name)
	}
	for _, g := range p.guests {
		if t.keepsOff(g) {
			request.Avoid = append(request.Avoid, g.Name)
		}
	}
	if offer := p.offerFor(t, b.priority); offer != nil {
		offer.Spare -= t.need.Slots
	}
	p.requests[w.name], p.message().Requests = t, append(p.message().Requests, request)
}

func (bd *board) claimFor(t *task, name leaseName, b *build) message.LoanRequest {
	request := message.LoanRequest{
		Name: name.wire(), Task: t.spec, Remaining: t.remaining, Build: b.id, User: b.user, Priority: b.priority,
		Stops: bd.counts.of[t.id].stops, NoBackup: t.backedUp || t.rerun,
	}
	if topBuild := t.topBuild(); topBuild != nil {
		request.Priority = topBuild.priority
	}
	return request
}

// reclaim tells the lender of a running step for which build that is now.
func (bd *board) reclaim(a *attempt, b *build) {
	if p := a.builder.Work.lender; p != nil && a.task != nil && b != nil && a.slots > 0 {
		claim := bd.claimFor(a.task, a.name, b)
		if bd.takeover.wantsPending && !bd.gave(a.name) { // a build of a higher priority may yet want it
			claim.Stops = MaxPreemptions
		}
		p.message().Claims = append(p.message().Claims, claim)
	}
}

// reclaimAll is for when every inherited build has stated its wants.
func (bd *board) reclaimAll() {
	for _, p := range bd.peers {
		for _, g := range p.guests {
			for _, a := range attemptsOn(g) {
				bd.reclaim(a, a.owner)
			}
		}
	}
}

// reviewRequests comes at each tick.
func (d *Dispatcher) reviewRequests() {
	seen := map[*task]bool{}
	d.borrowings.all = slices.DeleteFunc(d.borrowings.all, func(t *task) bool {
		repeated := seen[t]
		seen[t] = true
		return repeated || t.borrowing == nil
	})
	for _, t := range slices.Clone(d.borrowings.all) {
		switch w := t.borrowing; {
		case w == nil || t.needed == 0:
		case t.state != asking:
			if w.queued && (w.build.dropped || t.topBuild().priority != w.build.priority || d.isStuckAtLender(t)) {
				t.endBorrowing()
			}
		case w.lender == nil && w.terms == message.InLine && d.settle(t):
			d.takeBack(t)
		case w.lender == nil:
			d.borrowings.unsent = append(d.borrowings.unsent, t)
		case !w.queued:
		case w.build.dropped || t.topBuild().priority != w.build.priority:
			d.askAgain(t)
		case w.terms == message.ForRetry:
			if d.mayRetryHere(t) {
				d.takeBack(t)
			}
		case w.terms == message.ForStarved && t.pool.Holds(t.need):
			if hasSpare(t.pool) || d.now-w.since >= starvedAtLender {
				d.takeBack(t)
			}
		case d.settle(t):
			d.standHereToo(t)
		default:
			lender := d.lenderWithRoom(t, w.build.priority)
			if lender == nil && d.isStuckAtLender(t) {
				lender = d.quickerLender(t, 0)
			}
			if lender != nil && lender != w.lender {
				d.askAgain(t)
				d.request(t, lender, t.topBuild())
			}
		}
	}
}

// isStuckAtLender reports whether t stands in a line that does not move, while another does.
func (ep *epoch) isStuckAtLender(t *task) bool {
	return t.borrowing.lender.turnoverFor(t) == 0 && ep.quickerLender(t, 0) != nil
}

// standHereToo puts a step back in this cell's line, and leaves it in the lender's.
func (bd *board) standHereToo(t *task) {
	w := t.borrowing
	t.borrowing = nil
	bd.enqueue(t)
	t.borrowing = w
}

// askAgain withdraws a step's request, and has it make another.
func (d *Dispatcher) askAgain(t *task) {
	terms, since := t.borrowing.terms, t.borrowing.since
	t.endBorrowing()
	d.borrowings.begin(t, terms, since)
	d.borrowings.unsent = append(d.borrowings.unsent, t)
}

// mayRetryHere takes a step that waits for an untried builder of another cell. One that has lost it may have recovered.
func (ep *epoch) mayRetryHere(t *task) bool {
	return t.hasUntried() || len(t.failedOn) == 0 && t.pool.Holds(t.need) && hasSpare(t.pool) &&
		ep.now >= max(t.avoidUntil, t.borrowing.since+shortestAvoidance)
}

func (d *Dispatcher) hearLender(p *peer, loans *message.Loans) {
	if loans.Offers != nil {
		p.offers = slices.Clone(loans.Offers.Pools)
	}
	for _, name := range loans.Queued {
		if t := p.requests[toLeaseName(name)]; t != nil {
			if t.borrowing.noteTaken(); t.state == asking && t.borrowing.terms == message.InLine && d.settle(t) {
				d.standHereToo(t) // the offer was out of date
			}
		}
	}
	for _, name := range loans.Declined {
		if t := p.requests[toLeaseName(name)]; t != nil {
			d.declined(t)
		}
	}
	for _, grant := range loans.Grants {
		d.takeGrant(p, grant)
	}
	for _, from := range loans.FromBuilders {
		d.hearGuest(p, from)
	}
	for _, overdue := range loans.Overdue {
		if a := p.attempt(overdue); a != nil && a.mayGetBackup() {
			d.describe(a.task)
			d.backUp(a)
		}
	}
	for _, stopped := range loans.Stopped {
		if a := p.attempt(stopped); a != nil && a.task != nil && !a.proposed {
			if d.stop(a); p.attempt(stopped) == nil { // its lease had yet to leave
				p.message().Returned = append(p.message().Returned, stopped.Name)
			}
		}
	}
	for _, lost := range loans.Lost {
		if a := p.attempt(lost.OnBuilder); a != nil {
			d.lose(a, lost.Counts)
		}
	}
	if loans.Greeted {
		p.greeted = true
		d.stopAwaiting(p)
	}
}

func (d *Dispatcher) declined(t *task) {
	w := t.borrowing
	if w.quota != nil {
		w.quota.decline(d.now)
	}
	w.declined = append(w.declined, w.lender)
	if t.forgetRequest(); w.terms == message.ForRetry || t.state == asking && !d.settle(t) {
		d.borrowings.unsent = append(d.borrowings.unsent, t)
	} else {
		d.takeBack(t)
	}
}

func (d *Dispatcher) takeGrant(p *peer, grant message.Grant) {
	t := p.requests[toLeaseName(grant.Name)]
	if t == nil { // it has been returned
		return
	}
	w := t.borrowing
	isBackup := w.terms == message.ForBackup
	// Its builds or its runs may have changed since the request.
	if t.needed == 0 || grant.Memory < t.need.Memory ||
		isBackup && (len(t.attempts) != 1 || !t.attempts[0].mayGetBackup()) {
		d.takeBack(t)
		return
	}
	w.noteTaken()
	t.forgetRequest()
	if t.borrowing = nil; isBackup {
		d.noteBackup(t.attempts[0])
	}
	turn, room := w.build, fleet.Size{Slots: grant.Slots, Memory: grant.Memory}
	if topBuild := t.topBuild(); turn.dropped || topBuild.priority > turn.priority {
		turn = topBuild
	}
	d.leaseAs(w.name, t, turn.shareIn(t.pool), d.guest(p, grant.Builder, grant.State), room, false)
	if turn != w.build {
		d.reclaim(t.attempts[len(t.attempts)-1], turn)
	}
}

func (d *Dispatcher) hearGuest(p *peer, from message.FromBuilder) {
	g, repeated := d.guest(p, from.Builder, from.Message.GetState()), from.Message.GetRunning()
	if from.Hello {
		g.Awaited = p.awaitedUntil > 0
		for _, lease := range repeated {
			delete(p.unconfirmed, toLeaseName(lease.GetName()))
			d.restate(g, lease)
		}
		repeated = nil
	}
	for _, report := range from.Message.GetReports() {
		if a := g.Work.attempts[toLeaseName(report.GetLease().GetName())]; a != nil && from.Doubted {
			a.doubted = true
		}
	}
	d.takeNews(g, from.Message, repeated)
}

func (p *peer) attempt(on message.OnBuilder) *attempt {
	if g := p.guestNamed(on.Builder); g != nil {
		return g.Work.attempts[toLeaseName(on.Name)]
	}
	return nil
}

func (p *peer) guestNamed(name string) *builder {
	if at := slices.IndexFunc(p.guests, func(g *builder) bool { return g.Name == name }); at >= 0 {
		return p.guests[at]
	}
	return nil
}

// maxGuests bounds those that a cell remembers, so that steps know which of them have lost an attempt.
const maxGuests = 1 << 14

func (ep *epoch) guest(p *peer, name string, state *wire.BuilderState) *builder {
	g := p.guestNamed(name)
	if g == nil {
		if g = ep.guests[name]; g == nil || g.Work.lender != p {
			g = &builder{Work: builderWork{attempts: map[leaseName]*attempt{}, lender: p}}
		}
		if ep.guests == nil || len(ep.guests) >= maxGuests {
			ep.guests = map[string]*builder{}
		}
		g.Name, ep.guests[name], p.guests = name, g, append(p.guests, g)
	}
	g.DescribeGuest(state)
	return g
}

func (d *Dispatcher) loseLender(p *peer) {
	for _, name := range slices.SortedFunc(maps.Keys(p.requests), leaseName.compare) {
		d.declined(p.requests[name])
	}
	if p.greeted, p.offers = false, nil; p.awaitedUntil == 0 {
		p.awaitedUntil = d.now + greetingPatience
	}
	for _, g := range p.guests {
		maps.Copy(p.unconfirmed, g.Work.attempts)
	}
}

// stopAwaiting gives up on the attempts that a lender's builders have not restated. That says nothing about their
// steps, as little as a failover does.
func (d *Dispatcher) stopAwaiting(p *peer) {
	for _, a := range slices.SortedFunc(maps.Values(p.unconfirmed), compareAttempts) {
		if a.builder.Work.attempts[a.name] != a {
			continue
		}
		if t := a.abandon(); t != nil {
			d.retryIfIdle(t)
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

// whyAsking names one of a build's steps that wait for another cell, or returns nil.
func (in *inspector) whyAsking(b *build) *wire.Wait {
	for _, t := range in.borrowings.all {
		if t.state != asking || !t.isWantedBy(b) {
			continue
		}
		platform := t.pool.Platform.Name
		if lender := t.borrowing.lender; lender != nil {
			return t.wait(wire.WaitSlot, "it waits for a slot of platform %q in cell %d", platform, lender.number+1)
		}
		return t.wait(wire.WaitTakeover, "it waits for the cells with builders of platform %q to say what they run", platform)
	}
	return nil
}
