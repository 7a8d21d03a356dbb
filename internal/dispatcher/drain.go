package dispatcher

import (
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Knows reports whether a builder of that name has connected, under any leader, and was not removed.
func (d *Dispatcher) Knows(name string) bool { return d.builders[name] != nil }

// IsLast reports whether a known builder is the only working one of its platform.
func (d *Dispatcher) IsLast(name string) bool {
	b := d.builders[name]
	return b.pool != nil && b.platform.slots() == b.Slots
}

// Drain gives a known builder no new work, under later leaders too. It returns what
// the builder has yet to do, or "" if it can be stopped at the cost of no step.
func (d *Dispatcher) Drain(name string) (waitingFor string) {
	b := d.builders[name]
	d.setDraining(b, true)
	return b.unfinished()
}

// Undrain undoes Drain.
func (d *Dispatcher) Undrain(name string) { d.setDraining(d.builders[name], false) }

// Remove makes the next move towards forgetting a known builder: it is drained, then told to exit,
// and forgotten once it has. A builder that starts under the same name afterwards is a new one.
func (d *Dispatcher) Remove(name string) (waitingFor string) {
	if waitingFor = d.Drain(name); waitingFor != "" {
		return waitingFor
	}
	b := d.builders[name]
	if b.seen.GetUp() {
		d.dismissIfIdle(b)
		return name + " to exit"
	}
	b.Cool()
	delete(d.builders, name)
	d.roster = slices.DeleteFunc(d.roster, func(other *builder) bool { return other == b })
	d.propose(&wire.Fact{Kind: &wire.Fact_BuilderRemoved{BuilderRemoved: name}})
	return ""
}

func (d *Dispatcher) setDraining(b *builder, draining bool) {
	b.draining = draining
	if b.platform != nil {
		d.reconsiderPool(b)
	}
	d.publishBuilder(b, b.seen.GetUp())
}

func (d *Dispatcher) dismissIfIdle(b *builder) {
	if b.connection != 0 && len(b.attempts) == 0 {
		d.outbox(b).Dismissed = true
	}
}

func (b *builder) unfinished() string {
	switch {
	case b.expected:
		return b.Name + " to tell the new leader what it runs"
	case len(b.attempts) > 0:
		return fmt.Sprintf("%s to end its steps: %d to go", b.Name, len(b.attempts))
	}
	return ""
}

func (b *builder) drainState() string {
	draining := b.draining || b.leaving && b.connection != 0
	return wire.DrainState(draining, draining && b.unfinished() == "")
}
