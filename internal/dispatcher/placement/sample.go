package placement

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// Without its sample, each run of a generator fetches the whole of its tree, and dozens may begin before one has ended
// and offered another. So a generator in use is never left without one. A sample passes from epoch to epoch in the
// builders' rows of the ledger, and an old one serves until a single run has brought its successor.
const (
	// sampleLife is how long a sample is taken to resemble what its generator writes and reads.
	// A shorter life would make more builds pay for a renewal.
	sampleLife = time.Hour
	// inheritedLife is what is left of that for a sample of an earlier epoch, whose age is not known. It outlasts the
	// recovery from a failover.
	inheritedLife = 10 * time.Minute
	// renewalInterval is the time between two runs that are asked for a successor. A builder offers one no more often.
	renewalInterval = time.Minute
	// renewalPatience is how long an old sample serves if none of those runs offers one.
	renewalPatience = 10 * renewalInterval
)

// A sample is what a generator has written and read. It prepares a builder for the next run.
type sample struct {
	file    []content.Mount // its recipe's text, its habit, or both
	oldAt   time.Duration   // from when a successor is welcome
	renewAt time.Duration   // from when the next run goes without it, and so offers one
}

// sampleOf returns a lineage's one sample, or none.
func (p *Placer) sampleOf(lineage *part) []content.Mount {
	if known := lineage.sample; known != nil && p.now < known.oldAt+renewalPatience {
		return known.file
	}
	return nil
}

// TakeSample returns the sample for a lease of s, or none if that run should offer one.
func (p *Placer) TakeSample(s *Step) []content.Mount {
	if known := s.lineage.sample; known != nil && p.now >= known.renewAt {
		known.renewAt = p.now + renewalInterval
		return nil
	}
	return p.sampleOf(s.lineage)
}

// Offer takes what a run of s offers as a sample. The first stays, since every builder would fetch a new one.
func (p *Placer) Offer(s *Step, file []content.Mount) {
	if known := s.lineage.sample; len(file) > 0 && (known == nil || p.now >= known.oldAt) {
		p.setSample(s.lineage, file, sampleLife)
		s.lazy = hasReadSet(file)
	}
}

// Inherit takes the samples that another epoch or cell has noted for a builder.
func (p *Placer) Inherit(lineages []Lineage) {
	for _, held := range lineages {
		if len(held.Sample) > 0 && p.part(held.Key).sample == nil {
			p.setSample(p.part(held.Key), held.Sample, inheritedLife)
		}
	}
}

func (p *Placer) setSample(lineage *part, file []content.Mount, life time.Duration) {
	lineage.sample = &sample{file: file, oldAt: p.now + life, renewAt: p.now + life}
	if lineage.warm != nil {
		for _, m := range lineage.warm.members {
			m.builder.warmChanged = true
		}
	}
}

func hasReadSet(sample []content.Mount) bool {
	return slices.ContainsFunc(sample, func(file content.Mount) bool { return file.Path == step.ReadSetName })
}
