package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A step with a large input tree takes milliseconds to stage on a builder that
// has a similar tree, and seconds on any other. Steps of one name have similar
// trees, so each such name keeps to a few builders.
const (
	heavyFiles = 2000
	heavyBytes = 64 << 20
	// maxWarmNames bounds the names that one builder is remembered for.
	maxWarmNames = 16
	maxNameBytes = 256
	// warmWait is how long a heavy step waits for a slot on a warm builder.
	warmWait = 500 * time.Millisecond
)

func isHeavy(success *wire.Success) bool {
	return success.GetInputFiles() >= heavyFiles || success.GetInputBytes() >= heavyBytes
}

// warm notes that b has staged, or is staging, a heavy step of that name.
func (d *Dispatcher) warm(b *builder, name string) {
	if at := slices.Index(b.warmFor, name); at >= 0 {
		b.warmFor = append(slices.Delete(b.warmFor, at, at+1), name)
		return
	}
	if len(name) > maxNameBytes {
		return
	}
	if len(b.warmFor) == maxWarmNames {
		d.cool(b, 1)
	}
	b.warmFor, d.warmBuilders[name] = append(b.warmFor, name), append(d.warmBuilders[name], b)
	b.warmthChanged = true
}

// cool forgets the names that b has gone longest without.
func (d *Dispatcher) cool(b *builder, names int) {
	for _, name := range b.warmFor[:names] {
		if d.warmBuilders[name] = slices.DeleteFunc(d.warmBuilders[name], func(other *builder) bool { return other == b }); len(d.warmBuilders[name]) == 0 {
			delete(d.warmBuilders, name)
		}
		b.warmthChanged = true
	}
	b.warmFor = b.warmFor[names:]
}

// warmBuilderFor returns the warm builder with the most room, at which t may
// have to wait, or nil.
func (d *Dispatcher) warmBuilderFor(t *task) *builder {
	var best *builder
	for _, b := range d.warmBuilders[t.spec.Name] {
		usable := b.pool == t.pool && !b.suspect() && b.reservation.task == nil && b.slots >= t.cpus
		if usable && (best == nil || b.free()-t.slotsOn(b) > best.free()-t.slotsOn(best)) {
			best = b
		}
	}
	return best
}

// neighbour returns the builder that ran the build's last step, if t is all that
// the build waits for: then t is likely to need that step's outputs, and to be on
// the critical path.
func (t *task) neighbour(share *buildShare) *builder {
	b := share.lastBuilder
	if b == nil || share.held > 0 || len(share.claims) > 1 || b.pool != t.pool || b.suspect() || b.reservation.task != nil || !t.fits(b) {
		return nil
	}
	return b
}
