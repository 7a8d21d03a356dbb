package scheduler

import (
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxLosses bounds what each answer to a submission carries.
const maxLosses = 256

// losses are the blobs that builds have failed for in the present period. Until that ends, a mark above such a blob keeps
// uploads from sending it, so submitters are told. It is safe for concurrent use.
type losses struct {
	mu      sync.Mutex
	period  content.Period
	digests []content.Digest // oldest first
}

// note takes the digests that a build's failures name as lost.
func (l *losses) note(result *wire.BuildResult, period content.Period) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.period != period {
		l.period, l.digests = period, nil
	}
	for _, failure := range wire.ToFailures(result) {
		if failure.Name != step.CacheUnavailable {
			continue
		}
		for word := range strings.FieldsSeq(failure.Message) {
			if digest, err := content.ParseDigest(strings.TrimSuffix(word, ",")); err == nil && !slices.Contains(l.digests, digest) {
				l.digests = append(l.digests[max(0, len(l.digests)+1-maxLosses):], digest)
			}
		}
	}
}

func (l *losses) of(period content.Period) []content.Digest {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.period != period {
		return nil
	}
	return slices.Clone(l.digests)
}
