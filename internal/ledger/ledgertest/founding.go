package ledgertest

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Founder is a scheduler's answer to an offer. It is nil while the scheduler is down.
type Founder func(*wire.FoundRequest) *wire.FoundReport

// Offer does what an admin's command does with a permit, at one instant, and returns what is left of it.
func Offer(permit cluster.Permit, schedulers []Founder) (left cluster.Permit) {
	if permit == cluster.NoPermit {
		return permit
	}
	var reports []*wire.FoundReport
	for _, ask := range schedulers {
		reports = append(reports, ask(&wire.FoundRequest{Permit: string(permit)}))
	}
	if slices.ContainsFunc(reports, (*wire.FoundReport).GetBegun) {
		return cluster.NoPermit
	}
	if slices.ContainsFunc(reports, func(report *wire.FoundReport) bool { return !report.GetReady() }) {
		return permit
	}
	for i, ask := range schedulers {
		ask(&wire.FoundRequest{Permit: string(permit), Incarnation: reports[i].GetIncarnation()})
	}
	return cluster.NoPermit
}
