package leader

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// auditPeriods is how long an audit may outlive its build. The rest of the retention time is for a lease that is on
// its way.
const auditPeriods = state.PeriodsPerRetention/2 + 1

// A timekeeper records the passing of time during one term, and learns what may be deleted.
//
// The ledger's age never runs ahead of real time: it counts ticks and reads no clock, and
// counts none while its last fact is on the way. Nodes hear of a horizon only after a
// barrier, since a fact that is merely applied can be lost with a scheduler's disk.
type timekeeper struct {
	host      Host
	state     *state.State
	retention time.Duration // 0: the ledger's, so that a scheduler which joins without the setting does not shorten it

	unrecorded time.Duration // the time that has passed since the last fact was proposed
	proposed   int           // facts that have yet to be applied
	horizon    atomic.Uint32 // the content.Period that Horizon returns
	heard      atomic.Uint32 // a cache node's period
}

func newTimekeeper(host Host, state *state.State, retention time.Duration) *timekeeper {
	return &timekeeper{host: host, state: state, retention: retention}
}

func (k *timekeeper) retentionTime() time.Duration { return cmp.Or(k.retention, k.state.Retention()) }

func (k *timekeeper) ticks() int64 { return int64(k.host.Stopwatch() / step.Tick) }

// Epoch returns a rule's epoch, in Unix microseconds, by a clock that now shows that time: see step.Rule.
func (l *Leader) Epoch(now time.Time) int64 { return now.Add(-l.host.Stopwatch()).UnixMicro() }

// hear takes a cache node's period, which the calendar skips to if it is later. So it is after an overrule or a restore, and
// collection would otherwise stop until the ledger was as old as the content. Skipping costs nothing that was
// promised, since builds are forgotten by their age. It is safe for concurrent use.
func (k *timekeeper) hear(period content.Period) { k.heard.Store(uint32(period)) }

// Horizon returns the horizon that cache nodes may be told. It is safe for concurrent use.
func (k *timekeeper) Horizon() content.Period { return content.Period(k.horizon.Load()) }

func (k *timekeeper) tick() {
	calendar := k.state.Calendar()
	retention := k.retentionTime()
	period, step := state.Pace(retention)
	if k.proposed > 0 {
		return
	}
	heard := k.heard.Load()
	// The ledger holds a brief build for two steps of the retention time that it knows, so a new one must not wait.
	known := retention.Microseconds() == k.state.Retention().Microseconds()
	if k.unrecorded += TickInterval; k.unrecorded < step && heard <= calendar.Present().GetNumber() && known {
		return
	}
	fact := &wire.TimePassed{
		Age: calendar.GetAge() + k.unrecorded.Microseconds(), Period: calendar.Present().GetNumber(), Retention: retention.Microseconds(),
		Ticks: k.ticks(),
	}
	if fact.GetAge()-calendar.Present().GetBegan() >= period.Microseconds() {
		fact.Period++
	}
	fact.Period = max(fact.GetPeriod(), heard)
	// One step more, since a user hears of a build's end a little after the ledger.
	fact.ForgetBefore = fact.GetAge() - (retention + step).Microseconds()
	k.unrecorded, k.proposed = 0, 1
	k.host.Propose(&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: fact}})
}

func (k *timekeeper) applied(horizon content.Period) {
	if k.proposed = max(k.proposed-1, 0); horizon > k.Horizon() {
		// Barriers may end out of order, but an earlier horizon is safe too.
		k.host.Confirm(Durable, func() { k.horizon.Store(uint32(horizon)) })
	}
}

// AuditsUntil returns the period in which an audit that is offered now expires.
func AuditsUntil(ledger *state.State) content.Period { return ledger.Period() + auditPeriods }
