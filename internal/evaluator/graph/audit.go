package graph

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// MaxAudits bounds the hits that one build offers for audit.
const MaxAudits = 256

// A sample is a fair choice among a build's hits: those that draw a number below its share.
// Whenever they are too many, the share shrinks.
type sample struct {
	share float64
	hits  []drawnHit
}

type drawnHit struct {
	step.Audit
	draw float64
}

func draw(entry *step.Entry, config *Config) float64 {
	return float64(rand.NewPCG(binary.LittleEndian.Uint64(entry.ID[:]), config.AcceptedIndex).Uint64()) / math.MaxUint64
}

// draws chooses only among entries from before the build.
func (s *sample) draws(entry *step.Entry, config *Config) bool {
	return s.share > 0 && !config.Check && !entry.Unreproducible && entry.Index <= config.AcceptedIndex &&
		draw(entry, config) < s.share
}

func (rs *resolver) audit(hit *Ask) {
	s := &rs.sample
	audit := step.Audit{Task: hit.task(), Builder: hit.Entry.Builder}
	s.hits = append(s.hits, drawnHit{audit, draw(hit.Entry, &rs.config)})
	for len(s.hits) > MaxAudits {
		s.share *= 0.75
		s.hits = slices.DeleteFunc(s.hits, func(hit drawnHit) bool { return hit.draw >= s.share })
	}
}

// Audits returns a share of the build's hits, as reruns.
func (rs *resolver) Audits() (audits []step.Audit) {
	for _, hit := range rs.sample.hits {
		audits = append(audits, hit.Audit)
	}
	return audits
}
