package commit

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A Backlog is what has been proposed and is not yet applied.
type Backlog struct {
	Bytes int64
	// Wait is the age of the oldest such fact. Large facts do not count, since they hold up no other.
	Wait time.Duration
}

// A Meter times the commit path. Note belongs to one goroutine, and the rest to any.
type Meter struct {
	flow              Flow
	proposed, sent    stopwatch
	queued, inFlight  atomic.Int64              // bytes, as in Flow
	oldest            atomic.Pointer[time.Time] // when the oldest fact that is not applied was proposed, or nil
	commit, roundTrip prometheus.Histogram
	sync              prometheus.Histogram
}

// NewMeter returns a meter of a node that does not lead.
func NewMeter() *Meter {
	histogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17)})
	}
	return &Meter{
		commit:    histogram("quarry_ledger_commit_seconds", "From proposing a batch of facts to applying it, with any wait for the budget."),
		roundTrip: histogram("quarry_raft_round_trip_seconds", "From sending entries until a majority has them on disk."),
		sync:      histogram("quarry_ledger_fsync_seconds", "One sync of the ledger's write-ahead log."),
	}
}

// Collectors returns the meter's metrics.
func (m *Meter) Collectors() []prometheus.Collector {
	gauge := func(name, help string, value *atomic.Int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	return []prometheus.Collector{
		m.commit, m.roundTrip, m.sync,
		gauge("quarry_ledger_in_flight_bytes", "Facts that Raft has been given and has not applied.", &m.inFlight),
		gauge("quarry_ledger_queued_bytes", "Facts that wait for the budget of bytes in flight.", &m.queued),
	}
}

// Synced takes the time of one fsync.
func (m *Meter) Synced(took time.Duration) { m.sync.Observe(took.Seconds()) }

// Note takes the flow after a turn of the ledger's loop, which ran from began to now.
func (m *Meter) Note(flow Flow, began, now time.Time) {
	if flow == m.flow {
		return
	}
	if flow.Term != m.flow.Term {
		m.proposed, m.sent = stopwatch{}, stopwatch{reached: flow.Acknowledged}
	}
	m.flow = flow
	m.proposed.note(flow.Proposed, flow.Applied, began, now, m.commit)
	m.sent.note(flow.Logged, flow.Acknowledged, began, now, m.roundTrip)
	m.queued.Store(flow.Queued)
	m.inFlight.Store(flow.InFlight)
	if len(m.proposed.milestones) == 0 {
		m.oldest.Store(nil)
	} else {
		m.oldest.Store(new(m.proposed.milestones[0].time))
	}
}

// Backlog returns the backlog at a time.
func (m *Meter) Backlog(now time.Time) Backlog {
	backlog := Backlog{Bytes: m.queued.Load() + m.inFlight.Load()}
	if oldest := m.oldest.Load(); oldest != nil {
		backlog.Wait = now.Sub(*oldest)
	}
	return backlog
}

// A stopwatch times how long one rising count takes to reach each value of another.
type stopwatch struct {
	reached    uint64      // the highest value of the count that is ahead
	milestones []milestone // its values that the other has yet to reach, in order
}

type milestone struct {
	value uint64
	time  time.Time
}

func (s *stopwatch) note(ahead, behind uint64, began, now time.Time, times prometheus.Observer) {
	if ahead > s.reached {
		s.reached, s.milestones = ahead, append(s.milestones, milestone{ahead, began})
	}
	for len(s.milestones) > 0 && s.milestones[0].value <= behind {
		times.Observe(now.Sub(pop(&s.milestones).time).Seconds())
	}
}
