package placement

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// minPrefetch is the least missing weight that is worth a message.
	minPrefetch = 1 << 20
	// aheadDiscount says how much less it costs to fetch while the step waits for other inputs anyway.
	aheadDiscount = 6
	// A step that is patientFrom shorter than another can afford to share a core. Its bytes count in full, since those
	// of all such steps together are what fills the cache nodes.
	patientFrom = 500 * time.Millisecond
)

// A Booking is a builder's expectation of a step. Steps that wait for one shared input become ready
// all at once, so bookings count as load when further ones are made.
//
// Every build that inherits a rebuild announces the same links, each of which will run once. So builds share a booking,
// but one for a step with large files only if they know the same inputs, and while those agree. Their own edits make
// several steps of one link, which would otherwise all start on one core. See journal/herds.md.
type Booking struct {
	builder *Builder
	step    *Step // as far as it is known
	load    int64 // see Step.load
	builds  int   // that share it; 0 once it has ended
}

// Builder returns nil if the booking is nil.
func (k *Booking) Builder() *Builder {
	if k == nil {
		return nil
	}
	return k.builder
}

// Cancel ends one build's part in a booking, which may be nil.
func (k *Booking) Cancel() {
	if k == nil || k.builds == 0 {
		return
	}
	if k.builds--; k.builds == 0 {
		k.count(-1)
		open := &k.step.lineage.bookings
		*open = slices.DeleteFunc(*open, func(other *Booking) bool { return other == k })
	}
}

// Fulfil is Cancel for a build that now wants the step. A bulky one takes the core that was booked, so the other builds
// lose their parts too. The step would otherwise keep away from its own booking.
func (k *Booking) Fulfil() {
	if k != nil && k.step.bulky() {
		k.builds = min(k.builds, 1)
	}
	k.Cancel()
}

func (k *Booking) count(times int) {
	b := k.builder
	if b.bookings, b.bookedLoad = b.bookings+times, b.bookedLoad+int64(times)*k.load; k.step.bulky() {
		b.bulkyBookings += times
	}
}

// Anticipate books a builder for a step of which only some inputs are known, and has it fetch those.
// The step itself then goes there too, unless another builder has become better. earlier is the step's
// last booking, which ends, or nil.
func (p *Placer) Anticipate(s *Step, earlier *Booking, o Options) *Booking {
	k := earlier // its builder has fetched for s
	if serves := s.servedBy(o); k == nil || k.builds == 0 || !serves(k) {
		earlier.Cancel()
		joins := func(k *Booking) bool { return (s.large == 0 || len(k.step.inputs) == len(s.inputs)) && serves(k) }
		if at := slices.IndexFunc(s.lineage.bookings, joins); at >= 0 {
			k = s.lineage.bookings[at]
		} else if k = p.book(s, o); k == nil {
			return nil
		}
		k.builds++
	}
	if s.load() > k.load {
		k.count(-1)
		k.step, k.load = s, s.load()
		k.count(1)
	}
	if s.missing(k.builder) >= minPrefetch {
		if p.prefetch(s, k.builder); s.Heavy() {
			s.lineage.keepWarm(s.key, k.builder)
		}
	}
	return k
}

// servedBy returns a test of whether a booking of s's lineage will do for s.
func (s *Step) servedBy(o Options) func(*Booking) bool {
	if s.large == 0 {
		return func(k *Booking) bool { return !k.step.bulky() && o.Suits(k.builder) }
	}
	own := make(map[string]content.Digest, len(s.inputs))
	for _, input := range s.inputs {
		own[input.Path] = input.Node.Digest
	}
	// Of two announcements of one step, one knows all that the other does.
	agrees := func(other *Step) bool {
		common := 0
		for _, input := range other.inputs {
			if digest, known := own[input.Path]; known && digest != input.Node.Digest {
				return false
			} else if known {
				common++
			}
		}
		return common >= min(len(own), len(other.inputs))
	}
	return func(k *Booking) bool {
		hasRoom := k.step.bulky() == s.bulky() || s.bulky() && k.builder.bulkyPerCore() == 0
		return hasRoom && agrees(k.step) && o.Suits(k.builder)
	}
}

// book gives a bulky step a core of its own while there is one. There is time to fetch now, and none to share later.
func (p *Placer) book(s *Step, o Options) *Booking {
	var best *Builder
	var bestCost time.Duration
	p.candidates(s, o, func(b *Builder) {
		cost := p.fetchCost(s, b)/aheadDiscount + p.timeToStage(b, b.load+b.bookedLoad) + b.fullness(b.Promised())
		if cost += o.lossToDrag(b); 2*b.bookings >= b.Slots {
			cost += time.Minute
		}
		if s.bulky() {
			cost += time.Minute*time.Duration(b.bulkyPerCore()) + p.neighbourCost(s, b)
		} else if o.Shorter >= patientFrom {
			cost += p.timeToFetch(b, s.missing(b)*3/2)
		}
		if best == nil || cost < bestCost {
			best, bestCost = b, cost
		}
	})
	if best == nil {
		return nil
	}
	k := &Booking{builder: best, step: s, load: s.load()}
	k.count(1)
	s.lineage.bookings = append(s.lineage.bookings, k)
	return k
}
