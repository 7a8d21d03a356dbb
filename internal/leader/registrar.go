package leader

import (
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Registrar records the incarnations of cache nodes during one term. It is safe for concurrent use.
//
// A node begins its repair when it is told that its incarnation is recorded, and that
// repair is complete only if no receipt of an earlier one counts afterwards. So:
//   - A node is told only after a barrier. A fact that is merely applied can be lost with a scheduler's disk.
//   - The ledger never goes back to an earlier incarnation. Heard takes only answers to
//     probes that began in this term, one at a time for each node.
type Registrar struct {
	ledger Ledger

	mu    sync.Mutex
	nodes map[string]registration
}

type registration struct {
	incarnation uint64
	confirmed   bool
}

func newRegistrar(ledger Ledger) *Registrar {
	return &Registrar{ledger: ledger, nodes: map[string]registration{}}
}

// Confirmed returns the incarnation that a node may be told is recorded, or 0.
func (r *Registrar) Confirmed(node string) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if latest := r.nodes[node]; latest.confirmed {
		return latest.incarnation
	}
	return 0
}

// Heard takes a node's answer to a probe. An incarnation that an earlier leader
// recorded is proposed again, since that leader may not have confirmed it.
func (r *Registrar) Heard(node string, incarnation uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes[node].incarnation != incarnation {
		r.nodes[node] = registration{incarnation: incarnation}
		r.ledger.Propose(&wire.Fact{Kind: &wire.Fact_CacheStarted{CacheStarted: &wire.Receipt{Node: node, Incarnation: incarnation}}})
	}
}

func (r *Registrar) applied(started *wire.Receipt) {
	r.ledger.AfterConfirm(func() { r.confirm(started.GetNode(), started.GetIncarnation()) })
}

func (r *Registrar) confirm(node string, incarnation uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.nodes[node].incarnation == incarnation {
		r.nodes[node] = registration{incarnation: incarnation, confirmed: true}
	}
}

// Current reports whether receipts for an evaluation's own upload count.
//
// It needs no barrier. It errs only if a node has begun a repair that this ledger does not
// know of, and so only once a later leader has passed a barrier. Nothing that this leader
// proposes after that is kept, so no result rests on the upload. A step that it still leases
// may find a merged directory on one disk, or on none and be handed back. That loses nothing:
// the directory follows from durable inputs, and each new leader stores it afresh before use.
func Current(ledger *state.State, receipts []content.Receipt) bool {
	return !slices.ContainsFunc(receipts, func(r content.Receipt) bool {
		return ledger.Incarnation(r.Node) != r.Incarnation
	})
}
