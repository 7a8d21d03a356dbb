package dispatcher

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file lends room on builders to other cells. A request waits in line as a task of its own, so it has its
// user's share and its priority. Once it has room, that task ends, and only the loan is left.

// asHome is what a lender knows of a peer.
type asHome struct {
	loans     map[leaseName]*loan
	claimants map[string]*claimant // by the id of the build
	restating map[*builder]bool    // they have its leases, and have yet to restate them on the present stream
	greets    bool                 // the present stream has had its greeting
}

// A claimant stands for a build of another cell, and holds its place in line. It is not among the board's builds.
type claimant struct {
	*build
	loans int
}

// A loan lasts from a request, or from a builder's word, to the acknowledgement of its lease's report.
type loan struct {
	home     *peer
	name     leaseName
	claimant *claimant // nil if it was granted by an earlier epoch
	task     *task     // while it waits in line
	room     *attempt  // once it is granted. No task has it, and it is not among its builder's attempts
	leased   bool
	serial   uint64 // its place among this epoch's leases, by when it was passed on; 0 if the builder restated it
}

func (p *peer) sortedLoans() []*loan {
	return slices.SortedFunc(maps.Values(p.loans), func(a, b *loan) int { return a.name.compare(b.name) })
}

func loansOn(b *builder) []*loan {
	return slices.SortedFunc(maps.Values(b.Work.loans), func(a, b *loan) int { return a.name.compare(b.name) })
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
}

func (d *Dispatcher) takeRequest(p *peer, request message.LoanRequest) {
	c := p.claimants[request.Build]
	if c == nil {
		c = &claimant{build: d.newBuild(request.Build, request.User, false)}
		c.priority, p.claimants[request.Build] = request.Priority, c
	}
	l := &loan{home: p, name: toLeaseName(request.Name), claimant: c}
	t := &task{taskKey: taskKey{id: request.Task.ID, lent: true}, loan: l, created: d.now}
	l.task, p.loans[l.name] = t, l
	c.loans++
	t.proven, t.guess = fleet.Size{Memory: request.Memory, Disk: request.Disk}, request.Guess
	if request.Alone {
		t.losses = MaxLosses - 1
	}
	for _, name := range request.Avoid {
		if b := d.Fleet.Named(name); b != nil {
			t.spoilers = append(t.spoilers, b)
		}
	}
	d.join(t, c.build, step.Want{Task: request.Task, Remaining: request.Remaining})
	d.require(t, 0, 0) // the request says what it needs, and not its command
	c.stakeClaims()
	if c.tasks = nil; t.state == queued {
		p.message().Queued = append(p.message().Queued, request.Name)
	}
}

// grant takes the place of a lease, for the task of a loan.
func (as *assigner) grant(t *task, share *share, b *builder) {
	l, size := t.loan, t.sizeOn(b)
	l.task = nil
	l.take(b, size).charge(share)
	l.room.placed = as.placer.Start(as.describe(t), &b.Builder)
	as.end(t)
	l.home.message().Grants = append(l.home.message().Grants, message.Grant{
		Name: l.name.wire(), Builder: b.Name, State: b.Work.state, Slots: size.Slots, Memory: size.Memory,
	})
}

func (l *loan) take(b *builder, size fleet.Size) *attempt {
	if b.Work.loans == nil {
		b.Work.loans = map[leaseName]*loan{}
	}
	l.room, b.Work.loans[l.name] = &attempt{builder: b, memory: size.Memory}, l
	l.room.occupy(size.Slots)
	return l.room
}

func (bd *board) endLoan(l *loan) {
	if l.task != nil {
		bd.end(l.task)
	} else {
		l.room.occupy(0)
		delete(l.room.builder.Work.loans, l.name)
	}
	delete(l.home.loans, l.name)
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

// loseLoan tells the home cell, which decides what that means for the step.
func (bd *board) loseLoan(l *loan, died bool) {
	b := l.room.builder
	lost := message.LostLoan{Name: l.name.wire(), Builder: b.Name}
	lost.Counts = l.leased && (died || l.serial <= b.Work.received)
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
	to.Acknowledgements = append(to.Acknowledgements, from.GetAcknowledgements()...)
	to.Aborts, to.Joiners = append(to.Aborts, from.GetAborts()...), append(to.Joiners, from.GetJoiners()...)
}

// passOn gives other cells their parts of a builder's message, and returns this cell's part.
func (d *Dispatcher) passOn(b *builder, whole *wire.BuilderMessage, hello bool) *wire.BuilderMessage {
	if len(d.peers) == 0 {
		return whole
	}
	if b.Work.state = whole.GetState(); hello {
		d.restateLoans(b, whole)
	}
	parts := map[*peer]*wire.BuilderMessage{nil: {}}
	partFor := func(name *wire.LeaseName, vacated bool) *wire.BuilderMessage {
		l := b.Work.loans[toLeaseName(name)]
		if l == nil {
			return parts[nil]
		}
		if vacated {
			l.room.occupy(0)
		}
		if parts[l.home] == nil {
			parts[l.home] = &wire.BuilderMessage{State: whole.GetState()}
			from := message.FromBuilder{Builder: b.Name, Message: parts[l.home], Hello: hello}
			l.home.message().FromBuilders = append(l.home.message().FromBuilders, from)
		}
		return parts[l.home]
	}
	for _, lease := range whole.GetRunning() {
		part := partFor(lease.GetName(), false)
		part.Running = append(part.Running, lease)
	}
	for _, name := range whole.GetBegun() {
		part := partFor(name, false)
		part.Begun = append(part.Begun, name)
	}
	for _, name := range whole.GetStoring() {
		part := partFor(name, true)
		part.Storing = append(part.Storing, name)
	}
	for _, report := range whole.GetReports() {
		d.adoptLoan(b, report.GetLease())
		part := partFor(report.GetLease().GetName(), true)
		if part.Reports = append(part.Reports, report); part != parts[nil] {
			d.judgeBuilder(b, report)
		}
	}
	return parts[nil]
}

// judgeBuilder takes what the report of another cell's lease says about its builder.
func (d *Dispatcher) judgeBuilder(b *builder, report *wire.Report) {
	switch {
	case report.GetSuccess() != nil:
		b.Absolve()
	case report.GetFailure() == nil:
		d.blameFor(b, report.GetFault())
	case report.GetSmallDisk() > 0 && b.Pool != nil:
		d.Fleet.NoteSmallDisk(b, report.GetSmallDisk())
	}
}

// restateLoans takes the first message of a builder's stream.
func (d *Dispatcher) restateLoans(b *builder, hello *wire.BuilderMessage) {
	restated := restatedIn(hello)
	for _, l := range loansOn(b) {
		if l.leased && !restated[l.name] {
			d.loseLoan(l, !hello.GetReconnected())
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
	name, home := toLeaseName(lease.GetName()), d.peer(homeOf(lease))
	if home != nil && home.loans[name] == nil {
		l := &loan{home: home, name: name, leased: true}
		home.loans[name] = l
		l.take(b, fleet.Size{Slots: max(int(lease.GetSlots()), 1), Memory: min(max(lease.GetMemory(), 0), step.MaxMemory)})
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
		}
	}
	p.greets = false
}

// declineParked ends the requests for which no builder is left, before they could be taken for this cell's own steps.
func (d *Dispatcher) declineParked() {
	for _, t := range d.toDecline {
		if t.state == parked {
			home := t.loan.home
			home.message().Declined = append(home.message().Declined, t.loan.name.wire())
			d.endLoan(t.loan)
		}
	}
	d.toDecline = nil
}

func (d *Dispatcher) flushHome(p *peer) {
	if p.connected && !p.greets && len(p.restating) == 0 && d.hasOwnBuildersBack() {
		p.greets, p.message().Greeted = true, true
	}
}
