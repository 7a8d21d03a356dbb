package dispatcher

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// maxRecalls bounds how often one step is given back, since its own transfers may be what impairs each builder.
	maxRecalls = 3
	// cheapRerun is less than a step would lose behind other outputs on a full link.
	cheapRerun = 4 * time.Second
)

type builder = fleet.Builder[builderWork, poolWork]

// builderWork is what the dispatcher keeps for one builder.
type builderWork struct {
	attempts    map[leaseName]*attempt // until their reports are acknowledged
	short       int                    // of the steps that use its slots, those that shortStep chose
	reservation reservation            // zero unless it is kept for a wide step
	fallen      *cohort                // the steps that it last lost together
	punctual    time.Duration          // when the latest of its runs that ended on time was leased, or 0
	overdue     time.Duration          // when one was last seen to have taken over twice its usual time
	overrun     time.Duration          // the most that a run has lately lost while its processors were full
	received    uint64                 // the serial of the latest lease of this epoch that it has
	lender      *peer                  // if it is a guest, which stands for that cell's builder
	loans       map[leaseName]*loan    // for which it keeps room
	state       *wire.BuilderState     // its latest, if there are other cells
}

func attemptsOn(b *builder) []*attempt {
	return slices.SortedFunc(maps.Values(b.Work.attempts), compareAttempts)
}

// Connect takes the first message of a builder's stream, which replaces all
// that was known of the builder.
func (d *Dispatcher) Connect(name string, connection fleet.Connection, hello *wire.BuilderMessage) {
	b := d.Fleet.Connect(name, connection)
	if b.Work.attempts == nil {
		b.Work.attempts = map[leaseName]*attempt{}
	}
	if !hello.GetReconnected() {
		b.Work.punctual = 0
	}
	own := d.passOn(b, hello, true)
	restated := restatedIn(own)
	for _, a := range attemptsOn(b) {
		if !restated[a.name] {
			d.lose(a, !hello.GetReconnected())
		}
	}
	for _, lease := range own.GetRunning() {
		d.restate(b, lease)
	}
	d.Fleet.Hear(connection, hello)
	d.noteReceived(b, hello)
	d.takeNews(b, own, nil)
	d.Fleet.Conclude(b, hello)
}

func restatedIn(hello *wire.BuilderMessage) map[leaseName]bool {
	restated := map[leaseName]bool{}
	for _, lease := range hello.GetRunning() {
		restated[toLeaseName(lease.GetName())] = true
	}
	for _, report := range hello.GetReports() {
		restated[toLeaseName(report.GetLease().GetName())] = true
	}
	return restated
}

// Receive takes a later message.
func (d *Dispatcher) Receive(connection fleet.Connection, message *wire.BuilderMessage) {
	if b := d.Fleet.Hear(connection, message); b != nil {
		d.noteReceived(b, message)
		own := d.passOn(b, message, false)
		d.takeNews(b, own, own.GetRunning())
		d.Fleet.Conclude(b, message)
	}
}

func (ep *epoch) noteReceived(b *builder, message *wire.BuilderMessage) {
	if name := toLeaseName(message.GetReceived()); ep.gave(name) {
		b.Work.received = name.serial
	} else if l := b.Work.loans[name]; l != nil {
		b.Work.received = max(b.Work.received, l.serial)
	}
}

// takeNews takes what a message says of this cell's leases.
func (d *Dispatcher) takeNews(b *builder, message *wire.BuilderMessage, repeated []*wire.Lease) {
	for _, lease := range repeated {
		if a := b.Work.attempts[toLeaseName(lease.GetName())]; a != nil {
			a.repeated, a.began = d.now, 0
		}
	}
	for _, name := range message.GetBegun() {
		if a := b.Work.attempts[toLeaseName(name)]; a != nil {
			a.began = cmp.Or(a.began, d.now)
		}
	}
	for _, name := range message.GetStoring() {
		if a := b.Work.attempts[toLeaseName(name)]; a != nil {
			a.storing = cmp.Or(a.storing, d.now)
			d.vacate(a)
		}
	}
	for _, report := range message.GetReports() {
		d.report(b, report)
	}
}

// An workSource is the dispatcher as its fleet.WorkSource.
type workSource struct{ *Dispatcher }

func (e workSource) Propose(fact *wire.Fact) { e.propose(fact) }
func (e workSource) Leases(b *builder) int   { return len(b.Work.attempts) + len(b.Work.loans) }
func (e workSource) Inspect(b *builder)      { e.dropStuck(b) }
func (e workSource) Widened(p *pool)         { e.unpark(p); e.welcomeRoamers(p) }

func (e workSource) InUse(p *pool) bool {
	return p.Work.tasks > 0 || !p.Work.queue.Empty() || !p.Work.guesses.line.Empty()
}

func (e workSource) Waited(p *pool) time.Duration {
	since := e.now
	if _, t := p.Work.queue.Next(); t != nil && t.aboveBatch > 0 { // batch steps wait long by design
		since = t.enqueued
	}
	for _, b := range p.Work.reserving {
		since = min(since, b.Work.reservation.task.enqueued)
	}
	return e.now - since
}

func (e workSource) Left(b *builder, p *pool) { e.giveUp(p, b) }

func (e workSource) Lost(b *builder, died bool) {
	for _, a := range attemptsOn(b) {
		e.lose(a, died)
	}
	e.loseLoans(b, died)
}

// Starving takes nothing from b, which may start a step before it can say that it has the lease.
// But a step that fails there may do so for want of a processor.
func (e workSource) Starving(b *builder) {
	for a := range occupants(b) {
		a.doubted = true
	}
}

// Recall leaves the choice to the builder, which alone knows whether a step has started. But if outputs fill its
// link, its answer would wait behind them. Then the steps that are quicker to run again than to wait for are taken from it,
// provided that the link is at fault.
func (e workSource) Recall(b *builder) {
	attempts := attemptsOn(b)
	wanted := slices.ContainsFunc(attempts, func(a *attempt) bool { return a.task != nil && !a.proposed })
	uploadsStay := wanted && b.SlowUploads() && !e.Fleet.LinkIsAtFault(b)
	for _, a := range attempts {
		storing := cmp.Or(a.storing, e.now)
		switch t := a.task; {
		case t == nil || a.proposed || t.recalls >= maxRecalls || b.Pool != nil && t.needsOutlier(b, b.Pool):
		case uploadsStay && a.storing > 0:
		case !uploadsStay && b.SlowUploads() && storing-a.started < max(cheapRerun, e.now-storing):
			slog.Warn("taking a step from a builder whose uploads are slow", "builder", b.Name, "step", t.id)
			t.recalls++
			e.abort(a)
			e.retryIfIdle(t)
		default:
			outbox := e.Fleet.Outbox(b)
			outbox.Recalls = append(outbox.Recalls, a.name.wire())
		}
	}
	for _, l := range loansOn(b) {
		if t := l.room.task; l.leased && t != nil && (b.Pool == nil || !t.needsOutlier(b, b.Pool)) {
			e.Fleet.Outbox(b).Recalls = append(e.Fleet.Outbox(b).Recalls, l.name.wire())
		}
	}
}
