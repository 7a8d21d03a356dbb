package leader_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestARefusedBuildEntersAlthoughTheClockWentBack(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	h.wall, h.members.Caches = time.Unix(100_000, 0), []cluster.Member{{Name: "full"}}
	h.caches.Probe("full", h.ledger, nil).Answered(&wire.ProbeResponse{Full: true}, 0)
	if h.submit("build") != nil {
		t.Fatal("it was not refused")
	}
	h.wall, h.members.Caches = time.Unix(0, 0), nil
	if h.submit("build") == nil {
		t.Fatal("an idle cluster refused it")
	}
}
