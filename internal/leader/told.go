package leader

import "github.com/quarrylabs/quarry/internal/wire"

// keepsFailure is dispatcher.Config.KeepsFailure. The failure of a rerun for lost bytes is excused if they come back.
func (l *Leader) keepsFailure(build string, rerun bool) bool {
	b, fact := l.builds[build], &wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: &wire.FailuresTold{}}}
	return b != nil && (!rerun || b.Record.GetRequest().GetCheck()) && wire.Fits(fact, l.config.Ledger.Protocol())
}
