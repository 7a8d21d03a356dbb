package leader_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestALongerRetentionTimeForgetsNoBriefBuildEarly(t *testing.T) {
	const keptFor = 40 * time.Second
	ledger := statetest.New(t)
	earlier := &wire.TimePassed{Age: 1, Retention: (14 * time.Second).Microseconds()}
	statetest.Apply(t, ledger, 1, &wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: earlier}})
	h := newTerm(t, ledger)
	h.Leader = leader.New(leader.Config{
		Name: "own", Term: 2, Ledger: ledger, Caches: h.caches, Retention: 7 * 24 * time.Hour,
		IsSilent: func(string) bool { return true },
	}, h)
	h.proposed, h.inFlight = nil, nil
	h.Resume()
	h.Appoint(h.startCell)
	h.wait(45 * time.Second)
	brief := acceptance("brief")
	brief.KeptFor = keptFor.Microseconds()
	h.Propose(&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: brief}},
		&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: "brief"}}})
	h.wait(keptFor)
	if record, err := ledger.Build("brief"); record.GetResult() == nil {
		t.Errorf("the build is not known at the end of its time (%v)", err)
	}
}
