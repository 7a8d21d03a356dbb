package evaluator

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
)

// assumedDuration stands for a step whose name is new.
const assumedDuration = time.Second

// durations holds how long the last step of each name took, in milliseconds. A name
// outlasts the edits that change a step's identity and its page. Names that
// share a place overwrite each other, which can only make the order of work worse.
type durations []atomic.Uint32

func (d durations) of(name string) *atomic.Uint32 {
	return &d[xxhash.Sum64String(name)%uint64(len(d))]
}

func (d durations) record(name string, entry *step.Entry) {
	d.of(name).Store(uint32(min(max(entry.Recorded.Sub(entry.Started).Milliseconds(), 1), math.MaxUint32)))
}

func (d durations) expect(name string) time.Duration {
	if took := d.of(name).Load(); took > 0 {
		return time.Duration(took) * time.Millisecond
	}
	return assumedDuration
}
