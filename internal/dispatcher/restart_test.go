package dispatcher_test

import (
	"strings"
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

func TestABuildEndsIfItsImageKeepsChanging(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		f, want := newFarm(t), wide("s", 1)
		b := f.addBuilder("b", 1)
		b.state.LastChange = []byte("/usr/local/log")
		f.submit("build", "u", want)
		for i := range dispatcher.MaxRestarts + 1 {
			f.wantAnswers("build")
			b.state.Image = nil
			f.send(b, fault(f.take(b), wire.Fault_CAUSE_IMAGE_CHANGED))
			if !comesBack {
				want = wide(string(rune('A'+i)), 1)
				want.Image = step.ID{byte(i + 1)}
			}
			b.state.Image = want.Image[:]
			if f.pass(2 * time.Second); len(f.results) > 0 {
				f.Restarted("build", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: f.results[0].GetBuildRestarted().GetImage()})
				f.Want("build", []step.Want{want})
				f.results = nil
				f.flush()
				f.wantAnswers("build", "missing")
			}
		}
		answers := f.answers["build"]
		if f.wantAnswers("build", step.LimitExceeded); !strings.Contains(answers[0].Failure.Message, "/usr/local/log on b") {
			t.Errorf("the message is %q", answers[0].Failure.Message)
		}
	}
}

func TestAWideStepMovesItsBuildToTheImageOfALargeBuilder(t *testing.T) {
	f, upgraded := newFarm(t), step.ID{1}
	for _, name := range []string{"a", "b", "c"} {
		f.addBuilder(name, 2)
	}
	f.addBuilder("large", 4).state.Image = upgraded[:]
	f.pass(tick)
	f.submit("fits", "u", wide("four", 4))
	f.submit("fits nowhere", "u", wide("five", 5))
	if f.pass(10 * time.Second); len(f.results) != 1 || f.results[0].GetBuildRestarted().GetId() != "fits" || wire.ToDigest(f.results[0].GetBuildRestarted().GetImage()) != upgraded {
		t.Fatalf("proposed %v", f.results)
	}
}
