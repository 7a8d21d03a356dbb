package fleet

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A builder moves to another cell only while it has no step, so no lease changes hands. It gets no work meanwhile, but
// only for movePatience: idle slots would cost more than the loans that the move saves. The ledger's fact is the move.
const (
	// Most steps end within it, and it is over before the leader looks at the cells again.
	movePatience = 8 * time.Second
	// moveRest is how long a builder is left alone whose steps have outlasted that.
	// It bounds the time for which such a builder gets no work to a fifteenth.
	moveRest = 2 * time.Minute
)

// A move is one builder's way to another cell.
type move struct {
	pending    bool          // it gets no work, so that it can move
	proposed   bool          // it is idle, and the fact is on its way into the ledger
	to         uint32        // the number of that cell
	until      time.Duration // when the move is given up, if its steps have not ended
	restsUntil time.Duration // before which none is tried again while it has steps
}

// Move begins to give a builder to another cell, or one like it that has fewer steps.
func (f *Fleet[B, P]) Move(order *wire.BuilderMove) {
	named := f.builders[order.GetName()]
	if named == nil {
		return
	}
	candidates := []*Builder[B, P]{named}
	if named.Pool != nil {
		candidates = named.Pool.Members
	}
	var best *Builder[B, P]
	for _, b := range candidates {
		leases := f.workSource.Leases(b)
		// Without the only builder of an image, builds would start again on another.
		needed := b.Pool != nil && b.Pool.FarmSlots() == b.Slots
		if b.Slots == named.Slots && !b.move.pending && !b.expected &&
			(leases == 0 || f.now >= b.move.restsUntil && !needed) &&
			(best == nil || leases < f.workSource.Leases(best)) {
			best = b
		}
	}
	if best != nil {
		f.setMove(best, move{pending: true, to: order.GetCell(), until: f.now + movePatience})
		f.checkMove(best)
	}
}

func (f *Fleet[B, P]) setMove(b *Builder[B, P], m move) {
	if b.move = m; b.platform != nil {
		f.reconsiderPool(b)
	}
}

func (f *Fleet[B, P]) checkMove(b *Builder[B, P]) {
	switch m := &b.move; {
	case !m.pending || m.proposed:
	case f.workSource.Leases(b) == 0:
		m.proposed = true
		moved := &wire.BuilderMove{Name: b.Name, Cell: m.to}
		f.workSource.Propose(&wire.Fact{Kind: &wire.Fact_BuilderMoved{BuilderMoved: moved}})
	case f.now >= m.until:
		f.setMove(b, move{restsUntil: f.now + moveRest})
	}
}

// Welcome takes a builder that the ledger has given to this cell.
func (f *Fleet[B, P]) Welcome(seen *wire.BuilderSeen) {
	if f.builders[seen.GetName()] == nil {
		f.restore(seen).heard = f.now
	}
}

// Release forgets a builder that the ledger has in another cell.
func (f *Fleet[B, P]) Release(name string) {
	if b := f.builders[name]; b != nil {
		f.hangUp(b)
		f.workSource.Lost(b, false)
		f.answerRollCall(b)
		f.drop(func(other *Builder[B, P]) bool { return other == b })
	}
}
