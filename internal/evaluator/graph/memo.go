package graph

import (
	"runtime"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
)

// A Memo is what a scheduler's graphs share: parsed content, and what its steps
// come to. Neighbouring commits share nearly all of that. It is
// safe for concurrent use, and forgetting any of it costs only time.
type Memo struct {
	// Processors bounds the helpers of its graphs. It must not change once a graph has begun.
	Processors int

	directories *memo.Table[*content.Directory]
	pages       *memo.Table[*Page]       // a first page under the digest of its recipe
	siblings    *memo.Table[content.Ref] // the last page offered that began with a step's name, by its hash
	resolutions *memo.Table[*resolution] // by memoKey
	bulky       *memo.Table[*Result]     // by identity: see Result.bulk
	merges      *memo.Table[*Merge]      // by memoKey
	stored      *memo.Table[*Merge]      // likewise: large ones, without their directories
	fans        *memo.Table[*fan]        // by fanKey
	rankings    *memo.Table[*ranking]
	durations   durations
	learnt      atomic.Int64 // how many of those have been recorded
	consumers   consumers
	crumbs      crumbs
	epoch       atomic.Uint64
	atWork      atomic.Int32 // goroutines that advance a graph, or help one
}

// A Memo of 1 GiB has places for the durations and the consumers of a million names.
const bytesPerName = 1 << 10

// NewMemo returns a Memo that holds about limit bytes at most.
func NewMemo(limit int64) *Memo {
	const slotBytes = 100
	m := &Memo{
		Processors:  runtime.GOMAXPROCS(0),
		directories: memo.New(limit/8, func(d *content.Directory) int64 { return slotBytes + d.Footprint() }),
		pages:       memo.NewScanned(limit/2, (*Page).weigh),
		siblings:    memo.New(limit/64, func(content.Ref) int64 { return slotBytes }),
		resolutions: memo.New(limit/4, func(*resolution) int64 { return slotBytes + resolutionBytes }),
		bulky:       memo.New(limit/8, func(r *Result) int64 { return slotBytes + resolutionBytes + r.bulk }),
		merges:      memo.New(limit/8, func(m *Merge) int64 { return slotBytes + resolutionBytes + m.footprint }),
		stored:      memo.New(limit/32, func(*Merge) int64 { return slotBytes + resolutionBytes }),
		fans:        memo.NewScanned(limit/4, func(f *fan) int64 { return slotBytes + f.weight }),
		rankings:    memo.New(limit/256, (*ranking).weigh),
		durations:   make(durations, 1+limit/bytesPerName),
		consumers:   make(consumers, 1+limit/bytesPerName),
	}
	m.Doubt()
	return m
}

// Doubt begins an epoch, in which nothing that was learnt about the cache
// or the trace counts until it is seen again.
func (m *Memo) Doubt() { m.epoch.Add(1) }

// Epoch returns the present epoch, which is never 0.
func (m *Memo) Epoch() uint64 { return m.epoch.Load() }
