package leader

import (
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// ChangePin proposes a fact about a pin, and replies with the verdict once a client may be told.
func (l *Leader) ChangePin(fact *wire.Fact, reply func(state.Verdict)) {
	l.serial++
	l.pinning[l.serial] = reply
	l.host.Propose(&wire.Fact{Proposal: l.serial, Stamped: fact.GetStamped(), Kind: fact.GetKind()})
}

func (l *Leader) pinChanged(outcome state.Outcome) {
	if reply := l.pinning[outcome.Fact.GetProposal()]; reply != nil {
		delete(l.pinning, outcome.Fact.GetProposal())
		l.host.Confirm(Witnessed, func() { reply(outcome.Verdict) })
	}
}
