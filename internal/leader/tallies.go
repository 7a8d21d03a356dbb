package leader

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// RecordTallies calls done once the ledger's state has the tallies of an upload that no other fact tells of.
func (l *Leader) RecordTallies(receipts []*wire.Receipt, done func()) {
	fact := &wire.Fact{Stamped: receipts}
	isNew := func(r *wire.Receipt) bool { return r.GetTally() > l.config.Ledger.Tally(r.GetNode()) }
	if !slices.ContainsFunc(receipts, isNew) {
		done()
		return
	}
	l.await(fact, done)
}

// await proposes a fact that has no kind, and calls done once it is applied, and so all that was proposed before it.
func (l *Leader) await(fact *wire.Fact, done func()) {
	l.serial++
	fact.Proposal, l.awaiting[l.serial] = l.serial, done
	l.host.Propose(fact)
}

func (l *Leader) passed(fact *wire.Fact) {
	if done := l.awaiting[fact.GetProposal()]; done != nil {
		delete(l.awaiting, fact.GetProposal())
		done()
	}
}
