package leader

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A registrar records the incarnations of cache nodes during one term. It is safe for concurrent use.
//
// A node begins its repair when it is told that its incarnation is recorded, and that
// repair is complete only if no receipt of an earlier one counts afterwards. So:
//   - A node is told only after a barrier. A fact that is merely applied can be lost with a scheduler's disk.
//   - The ledger never goes back to an earlier incarnation. Heard takes only answers to
//     probes that began in this term, one at a time for each node.
type registrar struct {
	ledger Ledger
	era    uint64 // of the term: see rejoin.Era

	mu    sync.Mutex
	nodes map[string]registration // the latest of each cache node
}

type registration struct {
	incarnation   uint64
	confirmed     bool   // a barrier has followed its fact, so the node may hear of that
	anchor, claim string // as in wire.ProbeResponse; empty unless the node has a bucket
}

func newRegistrar(ledger Ledger, term uint64) *registrar {
	return &registrar{ledger: ledger, era: rejoin.Era(term), nodes: map[string]registration{}}
}

// Confirmed returns the incarnation that a node may be told is recorded, or 0.
func (r *registrar) Confirmed(node string) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if latest := r.nodes[node]; latest.confirmed {
		return latest.incarnation
	}
	return 0
}

// Heard takes a node's answer to a probe. An incarnation that an earlier leader
// recorded is proposed again, since that leader may not have confirmed it.
func (r *registrar) Heard(node string, incarnation uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes[node].incarnation != incarnation {
		r.register(node, registration{incarnation: incarnation})
	}
}

// HeardAnchor takes the anchor and claim of a node whose incarnation is confirmed. The ledger keeps them for the day on
// which all cache nodes have lost their directories.
func (r *registrar) HeardAnchor(node, anchor, claim string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if latest := r.nodes[node]; latest.anchor != anchor {
		latest.anchor, latest.claim = anchor, claim
		r.register(node, latest)
	}
}

func (r *registrar) register(node string, latest registration) {
	r.nodes[node] = latest
	started := &wire.Receipt{Node: node, Incarnation: latest.incarnation}
	if latest.anchor != "" {
		started.Anchor, started.Claim, started.Era = latest.anchor, latest.claim, r.era
	}
	r.ledger.Propose(&wire.Fact{Kind: &wire.Fact_CacheStarted{CacheStarted: started}})
}

func (r *registrar) applied(started *wire.Receipt) {
	r.ledger.Confirm(Durable, func() { r.confirm(started.GetNode(), started.GetIncarnation()) })
}

func (r *registrar) confirm(node string, incarnation uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if latest := r.nodes[node]; latest.incarnation == incarnation {
		latest.confirmed = true
		r.nodes[node] = latest
	}
}
