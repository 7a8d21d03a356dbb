package ledger

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
)

// A commit costs the schedulers as much as a hundred facts do, and each disk two syncs, of which an ordinary cloud
// disk allows 1,000 a second. So a busy leader gathers its facts. Those that come one by one, as from a chain of steps,
// have nothing to wait for, and may go twice as often. See journal/gathering-facts.md.
const loneCommitsPerSecond, commitBurst = 400, 16

// fewFacts are not worth waking another goroutine to encode them.
const fewFacts = 8

// A gatherer passes proposals on in batches, in their order. It is safe for concurrent use.
type gatherer struct {
	post      func(func(*replica.Replica)) bool
	turns     *rate.Limiter
	releasing sync.Mutex

	mu      sync.Mutex
	pending []gathered // a release is due unless it is empty
}

type gathered struct {
	term   uint64 // for which it was proposed
	encode func() replica.Proposal
}

func newGatherer(post func(func(*replica.Replica)) bool) *gatherer {
	return &gatherer{post: post, turns: rate.NewLimiter(loneCommitsPerSecond, commitBurst)}
}

func (g *gatherer) add(proposals []gathered) {
	g.mu.Lock()
	first := len(g.pending) == 0 && len(proposals) > 0
	g.pending = append(g.pending, proposals...)
	if g.mu.Unlock(); !first {
		return
	}
	if delay := g.turns.Reserve().Delay(); delay > 0 || len(proposals) > fewFacts {
		time.AfterFunc(delay, g.release)
	} else {
		g.release()
	}
}

func (g *gatherer) release() {
	g.releasing.Lock()
	defer g.releasing.Unlock()
	g.mu.Lock()
	batch := g.pending
	if g.pending = nil; len(batch) > 1 {
		g.turns.Reserve()
	}
	g.mu.Unlock()
	proposals := make([]replica.Proposal, len(batch))
	for i, each := range batch {
		proposals[i] = each.encode()
	}
	g.post(func(r *replica.Replica) {
		for i, each := range batch {
			r.Lead.Propose(each.term, proposals[i])
		}
	})
}
