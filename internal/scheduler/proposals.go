package scheduler

import (
	"context"
	"sync"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// apply proposes a fact, and returns once it has been applied. The state may show a later one by then.
func (t *term) apply(ctx context.Context, fact *wire.Fact) error {
	if err := t.checkFits(fact); err != nil {
		return err
	}
	applied := t.proposals.number(fact)
	t.Propose(fact)
	_, err := receive(ctx, applied)
	return err
}

// record is apply for a fact that a client will be told of.
func (t *term) record(ctx context.Context, fact *wire.Fact) error {
	if err := t.apply(ctx, fact); err != nil {
		return err
	}
	return t.ledger.Confirm(ctx)
}

// The Leader's loop and the cell of epoch 0 number their proposals from the start of that epoch's range. Those of
// apply count back from its end.
var lastProposal = message.Epoch{Number: 1}.FirstSerial() - 1

// proposals are the facts that apply has proposed in one term, and that the ledger has yet to apply.
type proposals struct {
	mu      sync.Mutex
	count   uint64
	waiting map[uint64]chan struct{} // by number
}

// number gives a fact its number, and returns a channel that is closed once it has been applied.
func (p *proposals) number(fact *wire.Fact) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == nil {
		p.waiting = map[uint64]chan struct{}{}
	}
	fact.Proposal = lastProposal - p.count
	p.count++
	applied := make(chan struct{})
	p.waiting[fact.GetProposal()] = applied
	return applied
}

func (p *proposals) applied(outcomes []ledger.Outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(outcomes) && len(p.waiting) > 0; i++ {
		number := outcomes[i].Fact.GetProposal()
		if applied := p.waiting[number]; applied != nil {
			delete(p.waiting, number)
			close(applied)
		}
	}
}
