package placement

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// Heavy prefetches come dozens at a time, and would take all that the cache nodes can send. So only
	// minFetchers builders are at one at once, or one in buildersPerFetcher. That goes by the whole farm, since all steps
	// with one command come to one cell. A turn ends after longestTurn.
	minFetchers, buildersPerFetcher = 4, 32
	longestTurn                     = 10 * time.Second
)

// A Prefetch tells a builder to fetch a step's inputs.
type Prefetch struct {
	Builder *Builder
	Serial  uint64
	Inputs  []content.Mount
	Sample  []content.Mount // if it has a habit, beyond which nothing is to be fetched
}

func (p *Placer) prefetch(s *Step, b *Builder) {
	p.serial++
	planned := prefetch{serial: p.serial, inputs: s.inputs}
	if s.lazy {
		planned.sample = p.sampleOf(s.lineage)
	}
	missing, alone := p.expect(s, b)
	if planned.dueAt, planned.sent = b.fetchedAt, p.now; alone {
		planned.missing = missing
	}
	b.prefetches = append(b.prefetches, planned)
	s.heldBy(b)
	switch {
	case slices.Contains(p.inLine, b):
	case missing >= heavyWeight && !slices.Contains(p.fetchers, b):
		p.inLine = append(p.inLine, b)
	default:
		p.send(b)
	}
}

func (p *Placer) send(b *Builder) {
	for i := range b.prefetches {
		if planned := &b.prefetches[i]; planned.inputs != nil {
			p.due = append(p.due, Prefetch{b, planned.serial, planned.inputs, planned.sample})
			planned.inputs, planned.sent = nil, p.now
		}
	}
}

// Due returns the prefetches that are to be sent now.
func (p *Placer) Due() (due []Prefetch) {
	p.fetchers = slices.DeleteFunc(p.fetchers, func(b *Builder) bool {
		return len(b.prefetches) == 0 || p.now-b.prefetches[0].sent > longestTurn
	})
	most := max(minFetchers, (p.builders+p.Elsewhere)/buildersPerFetcher)
	for ; len(p.inLine) > 0 && len(p.fetchers) < most; p.inLine = p.inLine[1:] {
		p.send(p.inLine[0])
		p.fetchers = append(p.fetchers, p.inLine[0])
	}
	due, p.due = p.due, nil
	return due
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
