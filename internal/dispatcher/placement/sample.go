package placement

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// sampleLife is how long a sample is taken to resemble what its generator writes. Then a builder offers another.
const sampleLife = time.Hour

// A sample is what a generator has written and read. It prepares a builder for the next run.
type sample struct {
	file    []content.Mount
	expires time.Duration
}

// Sample returns the one sample of s's lineage, or none.
func (p *Placer) Sample(s *Step) []content.Mount {
	if known := s.lineage.sample; known != nil && p.now < known.expires {
		return known.file
	}
	return nil
}

// Offer takes what a run of s offers as a sample. The first stays, since every builder would fetch a new one.
func (p *Placer) Offer(s *Step, file []content.Mount) {
	if len(file) > 0 && p.Sample(s) == nil {
		s.lineage.sample, s.lazy = &sample{file, p.now + sampleLife}, hasHabit(file)
	}
}

func hasHabit(sample []content.Mount) bool {
	return slices.ContainsFunc(sample, func(file content.Mount) bool { return file.Path == step.HabitName })
}
