package placement

import (
	"slices"
)

// minPrefetch is the least missing weight that is worth a message.
const minPrefetch = 1 << 20

// A Prefetch tells a builder to fetch a step's inputs.
type Prefetch struct {
	Builder *Builder
	Serial  uint64
}

// Anticipate chooses a builder for a step of which only some inputs are known, and has it fetch those.
// The step itself then goes there too, unless another builder has become better.
func (p *Placer) Anticipate(s *Step, o Options) (_ Prefetch, worthwhile bool) {
	o.Fits = func(*Builder) bool { return true }
	b, _ := p.Choose(s, o)
	if b == nil || s.missing(b) < minPrefetch {
		return Prefetch{}, false
	}
	return p.prefetch(s, b), true
}

func (p *Placer) prefetch(s *Step, b *Builder) Prefetch {
	p.serial++
	missing := s.missing(b)
	sent := prefetch{serial: p.serial, sent: p.now}
	if b.backlog(p.now) == 0 {
		sent.missing = missing
	}
	p.expect(b, missing)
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
