package leader_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
)

func TestALaterBuildOfAnOlderCommandDoesNotSupersedeANewerCommands(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	h.wait(leader.TickInterval)
	submit := func(id string, place uint64) *leader.Build {
		accepted := acceptance(id)
		accepted.Request.Supersede, accepted.PlaceInGroup = []byte("main"), place
		h.Submit(accepted, admission.Terms{}, func(leader.Submitted) {})
		h.settle()
		return h.Active(id)
	}
	older := leader.PlaceInGroup(submit("older", 0).Record)
	newer := leader.PlaceInGroup(submit("newer", 0).Record)
	if submit("older, round 2", older) != nil || h.Active("newer") == nil {
		t.Error("the older command's build has superseded the newer one's")
	}
	if submit("newer, round 2", newer) == nil || h.Active("newer") != nil {
		t.Error("a command's later build has not taken the place of its earlier one")
	}
}
