package leader

import (
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// KeptFor returns how long a build is kept for which its user has asked that time or 0.
// It returns 0 for the whole retention time. It is safe for concurrent use.
func (l *Leader) KeptFor(asked time.Duration, priority wire.Priority) time.Duration {
	if asked == 0 && priority == wire.Batch {
		asked = l.config.BatchRetention
	}
	if asked <= 0 || asked >= l.timekeeper.retentionTime() {
		return 0
	}
	return asked
}

// begin gives a new cluster the calendar of one that has been idle for a retention time, so that there are earlier
// periods for brief builds. It must come before any cache node's start is proposed, so that those have no other stamps.
// A ledger that an operator has begun may meet old content, and counts from 0.
func (k *timekeeper) begin(term uint64) {
	if hasBuilds, err := k.state.HasBuilds(); err != nil || hasBuilds || k.state.HasBegun() || rejoin.Era(term) > 0 {
		return
	}
	retention := k.retentionTime()
	period, _ := state.Pace(retention)
	var facts []*wire.Fact
	for number := range int64(state.FirstPeriod) {
		facts = append(facts, &wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{
			Age: (number + 1) * period.Microseconds(), Period: uint32(number + 1), Retention: retention.Microseconds(),
		}}})
	}
	k.proposed = len(facts)
	k.host.Propose(facts...)
}
