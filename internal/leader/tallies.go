package leader

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// RecordTallies calls done once the ledger's state has the tallies of an upload that no other fact tells of.
func (l *Leader) RecordTallies(receipts []*wire.Receipt, done func()) {
	fact := &wire.Fact{Stamped: receipts}
	isNew := func(r *wire.Receipt) bool { return r.GetTally() > l.config.Ledger.Tally(r.GetNode()) }
	if !slices.ContainsFunc(receipts, isNew) || !wire.Fits(fact, l.config.Ledger.Protocol()) {
		done()
		return
	}
	l.serial++
	fact.Proposal, l.tallying[l.serial] = l.serial, done
	l.host.Propose(fact)
}

func (l *Leader) tallied(fact *wire.Fact) {
	if done := l.tallying[fact.GetProposal()]; done != nil {
		delete(l.tallying, fact.GetProposal())
		done()
	}
}
