package leader

import (
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// No build mixes two runs of an unreproducible step, because each evaluation goes by one step.Quarantine from its start
// to its end. One that finds such a step's output gone ends there, and the next begins once the ledger has the lapse.
// The build's wants stay meanwhile, so its running steps go on.

// maxFreshLapses bounds how often a build starts again for outputs that were lost as soon as they were made.
const maxFreshLapses = 8

func (l *Leader) lapse(b *Build, entries []step.ID) {
	b.release()
	b.lapsing = true
	lapse := &wire.EntriesLapsed{Build: b.Record.GetId(), Ids: wire.FromDigests(entries)}
	l.host.Propose(&wire.Fact{Kind: &wire.Fact_EntriesLapsed{EntriesLapsed: lapse}})
}

func (l *Leader) lapsed(record *wire.Build) {
	b := l.builds[record.GetId()]
	if b.Record, b.lapsing = record, false; record.GetRelapses() > maxFreshLapses {
		l.fail(b, step.Fail(step.CacheUnavailable, "the cache loses the outputs of steps, however often they run"))
	} else if l.needsEvaluator(b) {
		l.place(b)
	}
}
