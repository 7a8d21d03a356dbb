package leader_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestTheNextLeaderCancelsWhatWasSuperseded(t *testing.T) {
	ledger := statetest.New(t)
	builds := []struct {
		id, user, group string
		stays           bool
	}{
		{"z", "ada", "pr", false}, {"y", "bob", "pr", true}, {"x", "ada", "", true}, {"w", "ada", "", true},
		{"a", "ada", "pr", false}, {"v", "ada", "other", true}, {"m", "ada", "pr", true},
	}
	for _, b := range builds {
		request := &wire.BuildRequest{User: []byte(b.user), Supersede: []byte(b.group)}
		accepted := &wire.BuildAccepted{Id: b.id, Request: request}
		statetest.Apply(t, ledger, 1, &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: accepted}})
	}
	h := newTerm(t, ledger)
	h.settle()
	for _, b := range builds {
		if stays := h.Active(b.id) != nil; stays != b.stays {
			t.Errorf("build %+v stays: %t", b, stays)
		}
	}
}
