package retain

import (
	"math"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/memo"
)

// A Memo is what a scheduler's builds know of the cache. It is safe for concurrent use.
type Memo struct {
	graphs *graph.Memo
	// retained has the last period for which a blob and all below it, or a workspace step's entry, was retained.
	retained *memo.Table[uint64]
	verified *memo.Table[sighting] // of a blob, and all below it
	walks    load.Claims

	mu        sync.Mutex
	period    content.Period // the latest in which a build was accepted; it changes together with the epoch
	began     uint64         // a ledger index by which that period had begun
	untrusted content.Period // the latest that has begun an epoch for an UntrustingRetention
}

// A sighting says that something was in the cache in an epoch, with the stamp that a period needs.
type sighting struct{ epoch, period uint64 }

// NewMemo returns a Memo that holds about limit bytes at most.
func NewMemo(limit int64, graphs *graph.Memo) *Memo {
	const slotBytes = 80
	return &Memo{
		graphs:   graphs,
		retained: memo.New(limit*3/4, func(uint64) int64 { return slotBytes }),
		verified: memo.New(limit/4, func(sighting) int64 { return slotBytes + 8 }),
	}
}

// A Retention says what a build has to retain.
type Retention struct {
	Period uint64 // that it retains for; nothing is retained for period 0, since no stamp is earlier
	// Brief says that the period is an earlier one than the build's own, and that blobs are to be stamped with it.
	Brief bool
	// AllStamped says that only the blobs of backdated entries can have earlier stamps than the build needs.
	AllStamped bool
	// ReadsBack says that the cache may have only one copy, so all that the build reports is read before it ends.
	ReadsBack bool

	stamp    content.Period // that it gives blobs; Period differs only if this is 0: see UntrustingRetention
	accepted uint64         // the build's ledger index
	fresh    uint64         // entries after this index were recorded in the build's period, or later
}

// RetentionOf takes the period and the ledger index of a build's acceptance.
func (m *Memo) RetentionOf(period content.Period, accepted uint64) Retention {
	if period == 0 {
		return Retention{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.period < period {
		m.period, m.began = period, accepted
		m.graphs.Doubt()
	} else if m.period == period {
		m.began = min(m.began, accepted)
	}
	return Retention{Period: uint64(period), stamp: period, accepted: accepted, fresh: min(m.began, accepted)}
}

// RetentionAhead is for no build. It does not know when the period began, and so takes no step's receipts on trust.
func (m *Memo) RetentionAhead(period content.Period) Retention {
	return m.RetentionOf(period, math.MaxUint64)
}

func (s Retention) stamper(world World) Stamper {
	return Stamper{World: world, Period: s.stamp, Brief: s.Brief}
}

func (s Retention) isAhead() bool { return s.accepted == math.MaxUint64 }

// UntrustingRetention is for a build that another cluster may have accepted. It takes no step's receipts on trust,
// since those may be that cluster's, and so it must not tell the Memo when its period began.
// Stamps of period 0 serve period 1 too.
func (m *Memo) UntrustingRetention(period content.Period) Retention {
	m.mu.Lock()
	defer m.mu.Unlock()
	if max(m.period, m.untrusted) < period {
		m.untrusted = period
		m.graphs.Doubt()
	}
	return Retention{Period: uint64(max(period, 1)), stamp: period, fresh: math.MaxUint64}
}

func (m *Memo) latestPeriod() content.Period {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.period
}
