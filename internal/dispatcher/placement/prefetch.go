package placement

import (
	"slices"
	"time"
)

const (
	// minPrefetch is the least missing weight that is worth a message.
	minPrefetch = 1 << 20
	// aheadDiscount says how much less it costs to fetch while the step waits for other inputs anyway.
	aheadDiscount = 12
)

// A Prefetch tells a builder to fetch a step's inputs.
type Prefetch struct {
	Builder *Builder
	Serial  uint64
}

// A Booking is a builder's expectation of a step. Steps that wait for one shared input become ready
// all at once, so bookings count as load when further ones are made.
type Booking struct {
	builder *Builder
	load    int64
}

// Cancel ends a booking. The zero Booking needs none.
func (k Booking) Cancel() {
	if k.builder != nil {
		k.builder.bookings, k.builder.bookedLoad = k.builder.bookings-1, k.builder.bookedLoad-k.load
	}
}

// Anticipate books a builder for a step of which only some inputs are known, and has it fetch those.
// The step itself then goes there too, unless another builder has become better. earlier is the step's
// last booking, which ends. The Prefetch is zero if there is nothing to fetch.
func (p *Placer) Anticipate(s *Step, earlier Booking, o Options) (Booking, Prefetch) {
	earlier.Cancel()
	var best *Builder
	var bestCost time.Duration
	p.candidates(s, o, func(b *Builder) {
		cost := p.fetchCost(s, b)/aheadDiscount + p.timeToStage(b, b.load+b.bookedLoad) + b.fullness(b.bookings)
		if b == earlier.builder {
			cost /= 2 // what it has fetched would be wasted
		} else if 2*b.bookings >= b.Slots {
			cost += time.Minute
		}
		if best == nil || cost < bestCost {
			best, bestCost = b, cost
		}
	})
	if best == nil {
		return Booking{}, Prefetch{}
	}
	booking := Booking{best, s.weight()}
	best.bookings, best.bookedLoad = best.bookings+1, best.bookedLoad+booking.load
	if s.missing(best) < minPrefetch {
		return booking, Prefetch{}
	}
	prefetch := p.prefetch(s, best)
	if s.Heavy() {
		s.lineage.keepWarm(s.key, best)
	}
	return booking, prefetch
}

func (p *Placer) prefetch(s *Step, b *Builder) Prefetch {
	p.serial++
	sent := prefetch{serial: p.serial, sent: p.now}
	if missing, alone := p.expect(s, b); alone {
		sent.missing = missing
	}
	sent.dueAt = b.fetchedAt
	b.prefetches = append(b.prefetches, sent)
	s.heldBy(b)
	return Prefetch{b, p.serial}
}

// Prefetched notes that a prefetch has ended.
func (p *Placer) Prefetched(b *Builder, serial uint64) {
	at := slices.IndexFunc(b.prefetches, func(sent prefetch) bool { return sent.serial == serial })
	if at < 0 {
		return
	}
	sent := b.prefetches[at]
	b.prefetches = slices.Delete(b.prefetches, at, at+1)
	b.fetchedAt -= max(sent.dueAt-p.now, 0)
	p.measure(b, sent.missing, p.now-sent.sent)
}
