package dispatcher_test

import (
	"fmt"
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
	f.restarted("old", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: upgraded[:]})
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
				f.restarted("build", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: f.results[0].GetBuildRestarted().GetImage()})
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

// changeSlowly has the only builder's system change under a step, and take a time to be read. It returns whether the build went on.
func (f *farm) changeSlowly(b *builder, file string, image step.ID, reading time.Duration) bool {
	b.state.Image = nil
	f.send(b, fault(f.take(b), wire.Fault_CAUSE_IMAGE_CHANGED))
	if f.pass(reading); len(f.answers["build"]) > 0 {
		return false
	}
	b.state.Image, b.state.LastChange = image[:], []byte(file)
	if f.pass(2 * tick); len(f.results) > 0 {
		f.restarted("build", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: f.results[0].GetBuildRestarted().GetImage()})
		want := wide(fmt.Sprint(image), 1)
		want.Image, f.results = image, nil
		f.Want("build", []step.Want{want})
		f.flush()
		f.wantAnswers("build", "missing")
	}
	return true
}

func TestAFileThatKeepsChangingDelaysABuildForAMinuteButAnUpgradeMayTakeLonger(t *testing.T) {
	for name, c := range map[string]struct {
		upgrade, comesBack bool
		reading            time.Duration
		starts             int
	}{
		"a log":                      {reading: 14 * time.Second, starts: 5},
		"a file that is touched":     {comesBack: true, reading: 14 * time.Second, starts: 5},
		"a log, read very slowly":    {reading: 50 * time.Second, starts: 2},
		"an upgrade":                 {upgrade: true, reading: 50 * time.Second, starts: dispatcher.MaxRestarts},
		"an upgrade to equal copies": {upgrade: true, comesBack: true, reading: 50 * time.Second, starts: dispatcher.MaxRestarts},
	} {
		t.Run(name, func(t *testing.T) {
			f, want := newFarm(t), wide("s", 1)
			b := f.addBuilder("b", 1)
			f.submit("build", "u", want)
			for i := range c.starts {
				file, image := "/usr/local/log", want.Image
				if c.upgrade {
					file = fmt.Sprint("/usr/lib/", i)
				}
				if !c.comesBack {
					image = step.ID{byte(i + 1)}
				}
				if !f.changeSlowly(b, file, image, c.reading) {
					t.Fatalf("the build ended after %d new starts", i)
				}
			}
			if c.upgrade {
				f.succeed(b)
				f.wantAnswers("build", "entry")
				return
			}
			f.changeSlowly(b, "/usr/local/log", step.ID{0xff}, c.reading)
			answers := f.answers["build"]
			if f.wantAnswers("build", step.LimitExceeded); !strings.Contains(answers[0].Failure.Message, "/usr/local/log on b") {
				t.Errorf("the message is %q", answers[0].Failure.Message)
			}
		})
	}
}

func TestAFileThatChangesInBurstsFailsNoBuildWhoseStepsEndBetweenThem(t *testing.T) {
	f, current := newFarm(t), image
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	for i := range dispatcher.MaxRestarts {
		f.succeed(b)
		f.wantAnswers("build", "entry")
		next := wide(fmt.Sprint("next", i), 1)
		next.Image, current = current, step.ID{byte(i + 1)}
		f.Want("build", []step.Want{next})
		f.flush()
		if !f.changeSlowly(b, "/usr/local/index", current, 14*time.Second) {
			t.Fatalf("after %d new starts the build got %v", i, f.answers["build"][0].Failure)
		}
	}
	f.succeed(b)
	f.wantAnswers("build", "entry")
}

func TestAFileThatChangesNowAndThenLeavesALongStepAllItsStarts(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		f, current := newFarm(t), image
		b := f.addBuilder("b", 1)
		b.state.LastChange = []byte("/usr/local/index")
		f.submit("build", "u", wants("s")...)
		for i := range dispatcher.MaxRestarts {
			if f.pass(time.Minute); !comesBack {
				current = step.ID{byte(i + 1)}
			}
			if !f.changeSlowly(b, "/usr/local/index", current, 14*time.Second) {
				t.Fatalf("after %d changes the build got %v", i, f.answers["build"][0].Failure)
			}
		}
		f.succeed(b)
		f.wantAnswers("build", "entry")
	}
}

func TestStepsWaitForAnImageThatDoesNotSettleButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		files    int
		patience time.Duration
	}{"a log": {1, dispatcher.MaxDelayByFile}, "two logs": {2, 2 * dispatcher.MaxDelayByFile}, "new files": {1 << 30, dispatcher.MaxDelay}} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			b := f.addBuilder("b", 1)
			f.submit("build", "u", wants("s")...)
			b.state.Image = nil
			f.send(b, fault(f.take(b), wire.Fault_CAUSE_IMAGE_CHANGED))
			f.submit("too wide", "u", wide("wide", 2))
			for i := range int(c.patience/time.Second) + 2 {
				if i == int(c.patience/time.Second)-2 {
					f.wantAnswers("build")
				}
				b.state.LastChange = fmt.Append(nil, "/usr/local/log", i%c.files)
				f.pass(time.Second)
			}
			f.wantAnswers("too wide", step.NoBuilder)
			answers := f.answers["build"]
			if f.wantAnswers("build", step.LimitExceeded); !strings.Contains(answers[0].Failure.Message, "/usr/local/log") {
				t.Errorf("the message is %q", answers[0].Failure.Message)
			}
		})
	}
}

func TestABuildOutlastsAnUpgradeOfSeveralMinutes(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	if !f.changeSlowly(b, "/usr/lib/last", step.ID{1}, 5*time.Minute) {
		t.Fatalf("the build got %v", f.answers["build"][0].Failure)
	}
	f.succeed(b)
	f.wantAnswers("build", "entry")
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

func TestARestartStopsTheOldImagesStepsThatNoOtherBuildNeeds(t *testing.T) {
	f, upgraded := newFarm(t), step.ID{1}
	old := f.addBuilder("old", 2)
	f.submit("moves", "u", wants("own", "shared")...)
	f.submit("stays", "v", wants("shared", "shared in line")...)
	f.Want("moves", wants("shared in line", "own in line"))
	f.restarted("moves", &wire.PlatformImage{Platform: step.DefaultPlatform, Image: upgraded[:]})
	f.flush()
	f.wantAnswers("moves", "missing", "missing", "missing", "missing")
	if len(old.aborted) != 1 || f.Running("moves") != 0 || len(f.OnBuilders("moves")) != 0 || len(f.Obstacles("moves")) != 0 {
		t.Fatalf("aborted %v; the build still has %v and %v", old.aborted, f.OnBuilders("moves"), f.Obstacles("moves"))
	}
	for len(old.running) > 0 {
		f.succeed(old)
	}
	if len(f.started) != 3 || f.started[2] != "shared in line" || f.Queues().GetWaiting() != 0 {
		t.Errorf("started %q, with the queues %v", f.started, f.Queues())
	}
	f.wantAnswers("stays", "entry", "entry")
	f.wantAnswers("moves")
}

func TestABuildLeavesTheImageOfABuilderThatIsCutOff(t *testing.T) {
	for name, c := range map[string]struct{ cutOff, otherCutOff, moves bool }{
		"cut off": {cutOff: true, moves: true}, "only slow": {}, "both cut off": {cutOff: true, otherCutOff: true},
	} {
		f, upgraded := newFarm(t), step.ID{1}
		large, other := f.addBuilder("large", 4), f.addBuilder("other", 2)
		other.state.Image = upgraded[:]
		large.state.Impairment, large.state.CutOff = "trouble", c.cutOff
		if c.otherCutOff {
			other.state.Impairment, other.state.CutOff = "trouble", true
		}
		f.pass(time.Second)
		f.submit("build", "u", wants("s")...)
		f.pass(5 * time.Second)
		if moved := len(f.results) == 1 && wire.ToDigest(f.results[0].GetBuildRestarted().GetImage()) == upgraded; moved != c.moves || (len(f.started) == 0) != c.moves {
			t.Errorf("%s: proposed %v, and started %q", name, f.results, f.started)
		}
	}
}

func (f *farm) restarted(build string, image *wire.PlatformImage) {
	f.Restarted(&wire.BuildRestarted{Id: build}, image, true)
}
