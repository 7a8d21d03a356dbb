package audit

import (
	"slices"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// mayTimeOut reports whether a build's probes were starved themselves. Their limits can then pass with no wait for
// Quarry, which is left to a recipe's author. No other fault excuses a probe.
func (h *history) mayTimeOut(b *build) bool {
	probes := b.job.Shape == workload.Probing || b.job.Limited
	return probes && slices.ContainsFunc(h.events, func(e record.Event) bool {
		return e.Op == record.OpFault && e.Args[0] == record.Starving &&
			e.End.After(h.underWay[b.job.Name()].from) && e.Start.Before(b.end.End)
	})
}
