package ledger_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/rpc"
)

func TestALeaderThatMeasuresAFullLinkOutlastsAStall(t *testing.T) {
	t.Cleanup(func() { rpc.SetNarrow(false) })
	g := startGroup(t, 2)
	g.awaitSynced()
	leader := g.leader()
	g.queued.Store(int64(3 * time.Second))
	g.schedulers[1-leader].stop()
	time.Sleep(12 * time.Second) // the stall; on a sound link it would step down within 10 s
	if g.schedulers[leader].term.Load() == 0 {
		t.Error("the leader stepped down")
	}
}
