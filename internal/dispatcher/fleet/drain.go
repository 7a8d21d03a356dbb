package fleet

import (
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// IsLast reports whether a known builder is the only working one of its platform. Another cell's census may not yet
// show a drain that the ledger has.
func (f *Fleet[B, P]) IsLast(name string) bool {
	b := f.builders[name]
	if b.Pool == nil || slices.ContainsFunc(b.platform.Pools, func(p *Pool[B, P]) bool {
		return len(p.Members) > 1 || len(p.Members) == 1 && p != b.Pool
	}) {
		return false
	}
	return b.platform.Slots() == b.Slots || !slices.ContainsFunc(f.recorded(), func(seen *wire.BuilderSeen) bool {
		return int(seen.GetCell()) != f.cell && seen.GetPlatform() == b.platform.Name && seen.GetUp() && !seen.GetDraining()
	})
}

// Moving reports whether a known builder is on its way to another cell. No change of it can be recorded meanwhile.
func (f *Fleet[B, P]) Moving(name string) bool { return f.builders[name].move.pending }

// Undecided says what IsLast has yet to learn of a known builder, or "" if nothing.
func (f *Fleet[B, P]) Undecided(name string) (waitingFor string) {
	if b := f.builders[name]; b.expected {
		return f.unfinished(b)
	}
	return ""
}

// Drain gives a known builder no new work, under later leaders too. It returns what
// the builder has yet to do, or "" if it can be stopped at the cost of no step.
func (f *Fleet[B, P]) Drain(name string) (waitingFor string) {
	b := f.builders[name]
	f.setDraining(b, true)
	return f.unfinished(b)
}

// Undrain undoes Drain.
func (f *Fleet[B, P]) Undrain(name string) { f.setDraining(f.builders[name], false) }

// Remove makes the next move towards forgetting a known builder: it is drained, then told to exit,
// and forgotten once it has. A builder that starts under the same name afterwards is a new one.
func (f *Fleet[B, P]) Remove(name string) (waitingFor string) {
	if waitingFor = f.Drain(name); waitingFor != "" {
		return waitingFor
	}
	b := f.builders[name]
	if b.seen.GetUp() {
		f.dismissIfIdle(b)
		return name + " to exit"
	}
	f.forget(func(other *Builder[B, P]) bool { return other == b })
	return ""
}

func (f *Fleet[B, P]) setDraining(b *Builder[B, P], draining bool) {
	b.draining = draining
	if b.platform != nil {
		f.reconsiderPool(b)
	}
	f.publish(b, b.seen.GetUp())
}

func (f *Fleet[B, P]) dismissIfIdle(b *Builder[B, P]) {
	if b.connection != 0 && f.workSource.Leases(b) == 0 {
		f.Outbox(b).Dismissed = true
	}
}

func (f *Fleet[B, P]) unfinished(b *Builder[B, P]) string {
	switch {
	case b.expected:
		return b.Name + " to tell the new leader what it runs"
	case f.workSource.Leases(b) > 0:
		return fmt.Sprintf("%s to end its steps: %d to go", b.Name, f.workSource.Leases(b))
	}
	return ""
}
