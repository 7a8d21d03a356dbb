package leader_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

func raised(protocol uint32) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: protocol}}
}

func TestNoStreamOutlastsTheProtocolUnderWhichItWasOpened(t *testing.T) {
	for name, c := range map[string]struct {
		before uint32
		ends   bool
	}{"an upgrade": {version.Oldest, true}, "a new cluster": {0, false}, "a repeated fact": {version.Protocol, false}} {
		ledger := statetest.New(t)
		statetest.Apply(t, ledger, 1, raised(c.before))
		h := newTerm(t, ledger)
		own, follower := h.connect("own"), h.connect("follower")
		h.submit("build")
		h.begun = nil
		h.Propose(raised(version.Protocol))
		h.settle()
		if own.hungUp != c.ends || follower.hungUp != c.ends || (len(h.begun) == 1) != c.ends {
			t.Errorf("%s: the evaluators' streams have ended: %t, %t; new epochs: %v",
				name, own.hungUp, follower.hungUp, h.begun)
		}
	}
}

// The leader may die before it has acted on the fact.
func TestNoLeaderGoesOnWithAnEpochOfTheOldProtocol(t *testing.T) {
	for before, kept := range map[uint32]bool{version.Oldest: false, 0: true} {
		ledger := statetest.New(t)
		posted := &wire.Fact{Kind: &wire.Fact_CellPosted{CellPosted: &wire.CellPost{Host: "follower", Term: 1, Number: 1}}}
		statetest.Apply(t, ledger, 1, raised(before), posted, raised(version.Protocol))
		if got := ledger.CellPost(0) != nil; got != kept {
			t.Errorf("after a rise from protocol %d, the cell has a post: %t", before, got)
		}
	}
}
