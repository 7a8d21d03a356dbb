package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestABuildRestartsOnlyOnceNoBuilderHasItsImage(t *testing.T) {
	f, upgraded := newFarm(t), step.ID{1}
	first, last := f.addBuilder("first", 2), f.addBuilder("last", 1)
	first.state.Image = upgraded[:]
	f.pass(tick)
	f.submit("old", "u", wants("running", "waiting")...)
	if f.pass(5 * time.Second); len(f.results) > 0 {
		t.Fatalf("proposed %v while a builder has the image", f.results)
	}

	last.state.Image = upgraded[:]
	f.send(last, fault(f.take(last), wire.Fault_CAUSE_IMAGE_CHANGED))
	if f.pass(5 * time.Second); len(f.results) != 1 || f.results[0].GetBuildRestarted().GetId() != "old" {
		t.Fatalf("proposed %v", f.results)
	}
	f.results = nil
	f.Restarted("old", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: upgraded[:]})
	f.pass(2 * dispatcher.NoBuilderAfter)
	f.wantAnswers("old", "missing", "missing")
	if queues := f.Queues(); len(f.results) > 0 || queues.GetWaiting() != 0 || queues.GetQueues()[0].GetWaiting() != 0 {
		t.Errorf("proposed %v, with the queues %v", f.results, queues)
	}
}
