package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// stop frees an attempt's slots at once, since a commit and a kill take about as long as the next step's staging.
// The builder hears of it only once the ledger has its count.
func (pr *preemptor) stop(a *attempt) {
	t := a.task
	if a.share != nil {
		a.share.Build.starved = false
	}
	if t.lent {
		stopLoan(t.loan)
		return
	}
	if pr.retract(a) {
		pr.retryIfIdle(t)
		return
	}
	if !t.isGuessed() {
		pr.noteCounts(t, 1)
		pr.noteStops(t)
		for _, rival := range pr.tasks.rivals(t.taskKey) {
			pr.noteStops(rival)
		}
		pr.totals.stops++
		a.stopping, pr.counts.unrecorded[pr.proposeCounts(t.id)] = true, a
	}
	pr.abort(a)
	a.occupy(0)
	pr.retryIfIdle(t)
}

// retract takes back a lease if it has yet to leave. That counts as neither a run nor a stop.
func (ep *epoch) retract(a *attempt) bool {
	outbox := ep.Fleet.Outbox(a.builder)
	at := slices.IndexFunc(outbox.GetLeases(), func(l *wire.Lease) bool { return toLeaseName(l.GetName()) == a.name })
	if at < 0 {
		return false
	}
	outbox.Leases = slices.Delete(outbox.GetLeases(), at, at+1)
	delete(a.builder.Work.attempts, a.name)
	a.occupy(0)
	a.detach().run.Attempts--
	return true
}
