package fleet

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// forgetAfter is how long one leader keeps a builder that is away. That outlasts a reboot, and bounds the roster
// of a farm whose spot builders come and go under new names.
const forgetAfter = 15 * time.Minute

func (f *Fleet[B, P]) isLongGone(b *Builder[B, P]) bool {
	return b.connection == 0 && f.now-b.heard >= forgetAfter
}

// hasDeparted spares a builder that an admin has drained, so that it takes no work if it returns.
func (f *Fleet[B, P]) hasDeparted(b *Builder[B, P]) bool {
	return f.isLongGone(b) && !b.seen.GetUp() && !b.draining && !b.move.pending
}

// forget drops builders, none of which is up, here and from the ledger.
func (f *Fleet[B, P]) forget(gone func(*Builder[B, P]) bool) {
	for _, b := range f.roster {
		if gone(b) {
			f.workSource.Propose(&wire.Fact{Kind: &wire.Fact_BuilderRemoved{BuilderRemoved: b.Name}})
		}
	}
	f.drop(gone)
}

func (f *Fleet[B, P]) drop(gone func(*Builder[B, P]) bool) {
	f.roster = slices.DeleteFunc(f.roster, func(b *Builder[B, P]) bool {
		if !gone(b) {
			return false
		}
		b.Cool()
		f.placer.SetMachine(&b.Builder, 0)
		delete(f.builders, b.Name)
		return true
	})
}
