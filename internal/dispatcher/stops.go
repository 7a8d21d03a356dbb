package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// stops counts how often each batch step has been stopped to make room.
// Invariant: a builder hears of a stop only once the ledger has its count, so no failover can forget one.
type stops struct {
	times      map[step.ID]uint32  // as last proposed
	unrecorded map[uint64]*attempt // by proposal
	inherited  []step.ID           // until it is known which of them builds still want
}

func inheritStops(recorded []*wire.StepStopped) stops {
	s := stops{times: map[step.ID]uint32{}, unrecorded: map[uint64]*attempt{}}
	for _, stop := range recorded {
		id := wire.ToDigest(stop.GetId())
		s.times[id], s.inherited = stop.GetTimes(), append(s.inherited, id)
	}
	return s
}

func (bd *board) proposeStops(id step.ID) (proposal uint64) {
	stop := &wire.StepStopped{Id: id[:], Times: bd.stops.times[id]}
	bd.propose(&wire.Fact{Proposal: bd.nextSerial(), Kind: &wire.Fact_StepStopped{StepStopped: stop}})
	return bd.serial
}

// stop frees an attempt's slots at once, since a commit and a kill take about as long as the next step's staging.
func (pr *preemptor) stop(a *attempt) {
	t := a.task
	if pr.retract(a) {
		pr.retryIfIdle(t)
		return
	}
	if !t.isGuessed() {
		pr.stops.times[t.id]++
		pr.totals.stops++
		a.stopping, pr.stops.unrecorded[pr.proposeStops(t.id)] = true, a
	}
	pr.abort(a)
	a.occupy(0)
	pr.retryIfIdle(t)
}

// retract takes back a lease if it has yet to leave. That counts as neither a run nor a stop.
func (tm *term) retract(a *attempt) bool {
	outbox := tm.Fleet.Outbox(a.builder)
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

// StopRecorded tells of an applied StepStopped fact.
func (pr *preemptor) StopRecorded(fact *wire.Fact) {
	if a := pr.stops.unrecorded[fact.GetProposal()]; a != nil {
		delete(pr.stops.unrecorded, fact.GetProposal())
		if a.stopping = false; a.builder.Work.attempts[a.name] == a {
			pr.abort(a)
		}
	}
}

func (bd *board) forgetStops(id step.ID) {
	if bd.stops.times[id] > 0 {
		delete(bd.stops.times, id)
		bd.proposeStops(id)
	}
}

// forgetUnwantedStops is for when every inherited build has stated its wants.
func (ls *lessor) forgetUnwantedStops() {
	if len(ls.stops.inherited) == 0 {
		return
	}
	wanted := map[step.ID]bool{}
	for key := range ls.tasks.others {
		wanted[key.id] = true
	}
	for _, id := range ls.stops.inherited {
		wanted[id] = wanted[id] || ls.tasks.get(taskKey{id: id}) != nil
	}
	for _, id := range slices.DeleteFunc(ls.stops.inherited, func(id step.ID) bool { return wanted[id] }) {
		ls.forgetStops(id)
	}
	ls.stops.inherited = nil
}
