package dispatcher

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file lends room on builders to other cells. A request waits in line as a task of its own, so it has its user's
// share and its priority. Once it has room, that task ends. The room is an attempt like any other to those who place,
// watch and stop runs, but all that would change its step goes to the home cell.

// asHome is what a lender knows of a peer.
type asHome struct {
	loans     map[leaseName]*loan  // that wait in line, or hold room
	fresh     []*loan              // that were asked for since the last Flush
	claimants map[string]*claimant // by the id of the build
	restating map[*builder]bool    // they have its leases, and have yet to restate them on the present stream

	// What the present stream has had:
	greets  bool
	census  *message.Census
	offered *message.Offers
}

// A claimant stands for a build of another cell, and holds its place in line. It is not among the board's builds.
type claimant struct {
	*build
	loans int // that are for it; it ends with the last
}

// A loan lasts from a request, or from a builder's word, to the acknowledgement of its lease's report.
type loan struct {
	home     *peer
	name     leaseName
	claimant *claimant // nil until the home cell has claimed one that an earlier epoch granted
	task     *task     // while it waits in line
	room     *attempt  // once it is granted. It is not among its builder's attempts
	stops    int       // that its step has had
	forRetry bool      // its home cell wants only a builder on which the step has not been tried
	leased   bool      // the home cell's lease has been passed to the builder
	serial   uint64    // its place among this epoch's leases, by when it was passed on; 0 if the builder restated it
}

func (l *loan) onBuilder() message.OnBuilder {
	return message.OnBuilder{Name: l.name.wire(), Builder: l.room.builder.Name}
}

func compareLoans(a, b *loan) int { return a.name.compare(b.name) }

func (p *peer) sortedLoans() []*loan { return slices.SortedFunc(maps.Values(p.loans), compareLoans) }
func loansOn(b *builder) []*loan     { return slices.SortedFunc(maps.Values(b.Work.loans), compareLoans) }

// occupants yields a builder's attempts and the rooms of its loans, in no order.
func occupants(b *builder) func(yield func(*attempt) bool) {
	return func(yield func(*attempt) bool) {
		for _, a := range b.Work.attempts {
			if !yield(a) {
				return
			}
		}
		for _, l := range b.Work.loans {
			if !yield(l.room) {
				return
			}
		}
	}
}

// stopsOf returns how often a step has been stopped to make room.
func (bd *board) stopsOf(t *task) int {
	if t.lent {
		return t.loan.stops
	}
	return bd.counts.of[t.id].stops
}

func (d *Dispatcher) hearHome(p *peer, loans *message.Loans) {
	for _, request := range loans.Requests {
		d.takeRequest(p, request)
	}
	for _, name := range loans.Returned {
		if l := p.loans[toLeaseName(name)]; l != nil {
			d.endLoan(l)
		}
	}
	for _, to := range loans.ToBuilders {
		if b := d.Fleet.Named(to.Builder); b != nil {
			d.passToBuilder(b, to.Message)
		}
	}
	for _, claim := range loans.Claims {
		if l := p.loans[toLeaseName(claim.Name)]; l != nil && l.room != nil && l.room.slots > 0 {
			d.takeClaim(l, claim)
		}
	}
	for _, audits := range loans.Audits {
		d.takeAudits(audits.Offered, audits.Expires, true)
	}
	for _, name := range loans.Refuted {
		if b := d.Fleet.Named(name); b != nil {
			d.Fleet.Refute(b)
		}
	}
	if len(loans.Requests) > 0 { // it has taken them off its copy
		p.offered, d.offersDue = nil, true
	}
}

func (bd *board) setClaimant(l *loan, request message.LoanRequest) *claimant {
	id := request.Priority.Word() + " " + request.Build
	c := l.home.claimants[id]
	if c == nil {
		c = &claimant{build: bd.newBuild(id, request.User, false)}
		c.priority, c.foreign, l.home.claimants[id] = request.Priority, true, c
	}
	c.loans++
	l.dropClaimant()
	l.claimant, l.stops = c, request.Stops
	return c
}

func (l *loan) dropClaimant() {
	if c := l.claimant; c != nil {
		if c.loans--; c.loans == 0 {
			delete(l.home.claimants, c.id)
			c.dropped = true
			for _, s := range c.shares {
				s.Close()
			}
		}
	}
}

func (d *Dispatcher) takeRequest(p *peer, request message.LoanRequest) {
	l := &loan{home: p, name: toLeaseName(request.Name), forRetry: request.Terms == message.ForRetry}
	t := &task{taskKey: taskKey{id: request.Task.ID, lent: true}, loan: l, created: d.now}
	c := d.setClaimant(l, request)
	l.task, p.loans[l.name], p.fresh = t, l, append(p.fresh, l)
	t.proven, t.guess = fleet.Size{Memory: request.Memory, Disk: request.Disk}, request.Guess
	if t.failedOn, t.backedUp = request.FailedOn, request.NoBackup; request.Alone {
		t.losses = MaxLosses - 1
	}
	for _, name := range request.Avoid {
		if b := d.Fleet.Named(name); b != nil {
			t.lostOn, t.avoidUntil = append(t.lostOn, b), d.now+shortestAvoidance
		}
	}
	d.join(t, c.build, step.Want{Task: request.Task, Remaining: request.Remaining})
	d.require(t, 0, 0) // the request says what it needs, and not its command
	c.stakeClaims()
	if c.tasks = nil; t.state == queued && !d.meetsTerms(t, request.Terms) {
		d.decline(l)
	}
}

// meetsTerms grants a backup at once.
func (d *Dispatcher) meetsTerms(t *task, terms message.LoanTerms) bool {
	s := t.loan.claimant.shareIn(t.pool)
	switch terms {
	case message.ForShare:
		return !slices.ContainsFunc(slices.Clone(s.User().Builds()), func(other *share) bool {
			_, inLine := other.Front()
			return inLine && !other.Build.foreign
		})
	case message.ForRetry:
		t.avoidUntil = d.now + longestAvoidance // its home cell knows when it has waited long enough
		return t.hasUntried()
	case message.ForStarved:
		if t.pool.Work.hungry == nil {
			t.pool.Work.hungry = map[*userInPool]hunger{}
		}
		t.pool.Work.hungry[s.User()] = hunger{d.now - longestHunger, s.User().Served()}
		return true
	case message.ForBackup:
		at := slices.IndexFunc(t.pool.Free, func(b *builder) bool {
			return t.startsOn(b) && t.lossesOn(b) == 0 && b.IsPunctual() && !b.IsStarved() && !t.pool.Overloaded()
		})
		if t.backedUp = true; at >= 0 {
			d.grant(t, s, t.pool.Free[at])
		}
		return at >= 0
	default:
		return true
	}
}

func (bd *board) decline(l *loan) {
	l.home.message().Declined = append(l.home.message().Declined, l.name.wire())
	bd.endLoan(l)
}

// grant takes the place of a lease, for the task of a loan.
func (as *assigner) grant(t *task, share *share, b *builder) {
	l, size := t.loan, t.sizeOn(b)
	l.task = nil
	as.takeRoom(l, b, size)
	as.countStart(l.room, share)
	as.occupyFor(l, share, message.LoanRequest{Task: t.spec, Remaining: t.remaining, NoBackup: t.backedUp})
	l.room.placed = as.placer.Start(as.describe(l.room.task), &b.Builder)
	as.keepWarm(l.room.task)
	as.end(t)
	l.home.message().Grants = append(l.home.message().Grants, message.Grant{
		Name: l.name.wire(), Builder: b.Name, State: b.Work.state, Slots: size.Slots, Memory: size.Memory,
	})
}

func (ep *epoch) takeRoom(l *loan, b *builder, size fleet.Size) {
	if b.Work.loans == nil {
		b.Work.loans = map[leaseName]*loan{}
	}
	l.room = &attempt{name: ep.nextLeaseName(), builder: b, memory: size.Memory, started: ep.now, saturated: b.Saturated}
	b.Work.loans[l.name], b.LastLeased = l, l.room.name.serial
	l.room.occupy(size.Slots)
}

// occupyFor gives a loan's room a task, which no table or count has, and which only describes the step.
func (bd *board) occupyFor(l *loan, s *share, request message.LoanRequest) {
	t := &task{
		taskKey: taskKey{lent: true}, loan: l, state: running, spec: request.Task, pool: s.Build.pool, created: bd.now,
		remaining: request.Remaining, backedUp: request.NoBackup, listed: []waiter{{build: s.Build.build}},
	}
	if t.countWaiter(s.Build.build, 1); t.spec != nil {
		t.id, t.need, l.room.families = t.spec.ID, needOf(t.spec.Command), t.spec.Families
	}
	l.room.detach()
	l.room.attach(t)
	l.room.charge(s)
}

func (d *Dispatcher) takeClaim(l *loan, claim message.LoanRequest) {
	b := l.room.builder
	if p := d.Fleet.PoolOf(b); p != nil && !l.room.stopping {
		d.occupyFor(l, d.setClaimant(l, claim).shareIn(p), claim)
	}
}

// stopLoan frees a loan's room at once. Its home cell has no say, since this may as well have come just before whatever
// it has learnt since.
func stopLoan(l *loan) {
	l.home.message().Stopped = append(l.home.message().Stopped, l.onBuilder())
	l.room.stopping = true
	l.room.detach()
	l.room.occupy(0)
}

func (bd *board) endLoan(l *loan) {
	if l.task != nil {
		bd.end(l.task)
	} else {
		l.room.detach()
		l.room.occupy(0)
		delete(l.room.builder.Work.loans, l.name)
	}
	delete(l.home.loans, l.name)
	l.dropClaimant()
}

// loseLoan tells the home cell, which decides what that means for the step.
func (bd *board) loseLoan(l *loan, died bool) {
	b := l.room.builder
	lost := message.LostLoan{OnBuilder: l.onBuilder(), Counts: l.leased && (died || l.serial <= b.Work.received)}
	if b.Leaving() { // so that the home cell takes the step as handed back
		from := message.FromBuilder{Builder: b.Name, Message: &wire.BuilderMessage{State: b.Work.state}}
		l.home.message().FromBuilders = append(l.home.message().FromBuilders, from)
	} else if l.leased && !lost.Counts {
		bd.Fleet.DoubtLink(b)
	}
	l.home.message().Lost = append(l.home.message().Lost, lost)
	bd.endLoan(l)
}

func (bd *board) loseLoans(b *builder, died bool) {
	for _, l := range loansOn(b) {
		bd.loseLoan(l, died)
	}
	for _, p := range bd.peers {
		delete(p.restating, b)
	}
}

func (d *Dispatcher) passToBuilder(b *builder, from *wire.LeaderMessage) {
	to := d.Fleet.Outbox(b)
	for _, lease := range from.GetLeases() {
		if l := b.Work.loans[toLeaseName(lease.GetName())]; l != nil { // or else its loss is on the way to the home cell
			l.leased, l.serial, to.Leases = true, d.nextSerial(), append(to.Leases, lease)
		}
	}
	for _, acknowledgement := range from.GetAcknowledgements() {
		if l := b.Work.loans[toLeaseName(acknowledgement.GetName())]; l != nil && !acknowledgement.GetStale() {
			d.endLoan(l)
		}
	}
	for _, name := range from.GetAborts() {
		if l := b.Work.loans[toLeaseName(name)]; l != nil {
			l.room.detach()
		}
	}
	to.Acknowledgements = append(to.Acknowledgements, from.GetAcknowledgements()...)
	to.Aborts, to.Joiners = append(to.Aborts, from.GetAborts()...), append(to.Joiners, from.GetJoiners()...)
}

// passOn gives other cells their parts of a builder's message, and returns this cell's part.
func (d *Dispatcher) passOn(b *builder, whole *wire.BuilderMessage, hello bool) *wire.BuilderMessage {
	if len(d.peers) == 0 {
		return whole
	}
	if hello { // it goes by the state of the process that had the leases
		d.restateLoans(b, whole)
	}
	b.Work.state = whole.GetState()
	for _, report := range whole.GetReports() {
		d.adoptLoan(b, report.GetLease())
	}
	if len(b.Work.loans) == 0 {
		return whole
	}
	own, places := &wire.BuilderMessage{}, map[*peer]int{}
	partFor := func(name *wire.LeaseName, note func(room *attempt)) *wire.BuilderMessage {
		l := b.Work.loans[toLeaseName(name)]
		if l == nil {
			return own
		}
		outbox := l.home.message()
		if _, begun := places[l.home]; !begun {
			from := message.FromBuilder{Builder: b.Name, Message: &wire.BuilderMessage{State: whole.GetState()}, Hello: hello}
			places[l.home], outbox.FromBuilders = len(outbox.FromBuilders), append(outbox.FromBuilders, from)
		}
		from := &outbox.FromBuilders[places[l.home]]
		from.Doubted = from.Doubted || l.room.doubted
		note(l.room)
		return from.Message
	}
	for _, lease := range whole.GetRunning() {
		part := partFor(lease.GetName(), func(room *attempt) { room.began = 0 })
		part.Running = append(part.Running, lease)
	}
	for _, name := range whole.GetBegun() {
		part := partFor(name, func(room *attempt) { room.began = cmp.Or(room.began, d.now) })
		part.Begun = append(part.Begun, name)
	}
	for _, name := range whole.GetStoring() {
		part := partFor(name, d.vacate)
		part.Storing = append(part.Storing, name)
	}
	for _, report := range whole.GetReports() {
		part := partFor(report.GetLease().GetName(), func(room *attempt) { d.learnFromLoan(room, report) })
		part.Reports = append(part.Reports, report)
	}
	return own
}

// learnFromLoan takes what the report of another cell's lease says about its builder.
func (d *Dispatcher) learnFromLoan(room *attempt, report *wire.Report) {
	b := room.builder
	if d.vacate(room); b.Pool != nil {
		d.noteEnded(b.Pool)
	}
	switch t, success := room.task, report.GetSuccess(); {
	case success != nil:
		if b.NoteGoodRun(); t != nil && t.spec != nil {
			d.describe(t)
			d.judge(room, time.Duration(success.GetTiming().GetRun())*time.Microsecond, true)
			d.learnPlacement(room, success)
			d.judgeFailures(t, b)
		}
	case report.GetFailure() == nil:
		d.blameFor(b, report.GetFault())
	case report.GetSmallDisk() > 0 && b.Pool != nil:
		d.Fleet.NoteSmallDisk(b, report.GetSmallDisk())
	}
	room.detach()
}

// restateLoans takes the first message of a builder's stream.
func (d *Dispatcher) restateLoans(b *builder, hello *wire.BuilderMessage) {
	restated := restatedIn(hello)
	for _, l := range loansOn(b) {
		if l.leased && !restated[l.name] {
			d.loseLoan(l, !hello.GetReconnected())
		} else if l.leased && l.room.stopping { // that may have been lost, so it takes room again
			d.endLoan(l)
		}
	}
	for _, lease := range hello.GetRunning() {
		d.adoptLoan(b, lease)
	}
	for _, p := range d.peers {
		delete(p.restating, b)
	}
}

// adoptLoan takes a builder's word that it has a lease, if that is another cell's. That cell checks the token.
func (d *Dispatcher) adoptLoan(b *builder, lease *wire.Lease) {
	name := toLeaseName(lease.GetName())
	home := d.peer(d.config.Routes.CellOf(routeOf(lease), wire.ToDigest(lease.GetId())))
	if home != nil && home.loans[name] == nil && !lease.GetAudit() { // an audit is of whichever cell runs it
		l := &loan{home: home, name: name, leased: true}
		home.loans[name] = l
		memory := min(max(lease.GetMemory(), 0), step.MaxMemory)
		d.takeRoom(l, b, fleet.Size{Slots: max(int(lease.GetSlots()), 1), Memory: memory})
	}
}

// askToRestate ends the streams of the builders that have a cell's leases. Each then says all that it has.
func (d *Dispatcher) askToRestate(p *peer) {
	for _, l := range p.sortedLoans() {
		p.restating[l.room.builder] = true
		d.Fleet.HangUp(l.room.builder)
	}
}

func (d *Dispatcher) loseHome(p *peer) {
	for _, l := range p.sortedLoans() {
		if !l.leased {
			d.endLoan(l)
		} else {
			l.room.detach() // no stop would reach its home cell, which claims it again on the next stream
		}
	}
	p.greets, p.census, p.offered = false, nil, nil
}

// declineParked ends the requests for which no builder is left, before they could be taken for this cell's own steps.
func (d *Dispatcher) declineParked() {
	for _, t := range d.toDecline {
		if t.state == parked {
			d.decline(t.loan)
		}
	}
	d.toDecline = nil
}

func (d *Dispatcher) flushHome(p *peer, offers *message.Offers) {
	for _, l := range p.fresh {
		if l.task != nil && l.task.state != ended {
			p.message().Queued = append(p.message().Queued, l.name.wire())
		}
	}
	if p.fresh = nil; !p.connected || !p.greets && (len(p.restating) > 0 || d.Fleet.Expected() > 0) {
		return
	}
	if !p.greets {
		p.greets, p.message().Greeted = true, true
	}
	if census := d.currentCensus(); p.census != census {
		p.census, p.message().Census = census, census
	}
	if p.offered != offers {
		p.offered, p.message().Offers = offers, offers
	}
}
