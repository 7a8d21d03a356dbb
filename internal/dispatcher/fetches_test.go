package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func anyServer() []string { return []string{"https://mirror.test/"} }

// fetchFrom wants one file from a folder of the server, which also names the step.
func fetchFrom(t testing.TB, folder string) step.Want {
	t.Helper()
	id := content.Sum([]byte("file"))
	integrity, err := step.ParseIntegrity(id.String())
	if err != nil {
		t.Fatal(err)
	}
	command := recipe.FetchCommand(&step.Fetch{URLs: []string{anyServer()[0] + folder}, Integrity: integrity}, time.Hour)
	return step.Want{Task: &step.Task{ID: id, Name: folder, Command: command.Encode(), Image: image}}
}

func TestEachListOfURLsIsTriedAfterOnePatience(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 4)
	for _, name := range []string{"slow", "slower", "quick"} {
		f.submit(name, name, fetchFrom(t, name))
	}
	f.pass(dispatcher.FetchPatience - tick)
	f.wantStarted("slow")
	f.pass(tick)
	f.wantStarted("slow", "slower", "quick")
	b.running[0], b.running[2] = b.running[2], b.running[0]
	f.succeed(b)
	for _, name := range []string{"slow", "slower", "quick"} {
		f.wantAnswers(name, "entry")
	}
	f.wantCount("stopped", f.obey(b), 2)
}

func TestFetchesThatWaitForSlotsDownloadAFileOnce(t *testing.T) {
	f := newFarm(t)
	f.submit("first", "u", fetchFrom(t, "first"))
	f.submit("second", "v", fetchFrom(t, "second"))
	f.pass(2 * dispatcher.FetchPatience)
	b := f.addBuilder("b", 4)
	f.pass(time.Second)
	f.succeed(b)
	f.wantCount("downloads", len(f.started), 1)
	f.wantAnswers("first", "entry")
	f.wantAnswers("second", "entry")
}

func TestAFailedFetchLetsOtherURLsGoAtOnce(t *testing.T) {
	f, dead := newFarm(t), fetchFrom(t, "dead")
	b := f.addBuilder("b", 4)
	f.submit("dead", "u", dead)
	f.submit("alike", "u", fetchFrom(t, "dead"))
	f.submit("sound", "v", fetchFrom(t, "sound"))
	report, tried := failure(f.take(b)), dead.Command.Digest()
	report.FailedFetch = tried[:]
	f.send(b, report)
	f.pass(tick)
	f.succeed(b)
	f.wantAnswers("dead", step.StepFailed)
	f.wantAnswers("alike", step.StepFailed)
	f.wantAnswers("sound", "entry")
}

func TestAnAdoptedFetchGoesOnAndHoldsUpNoOtherURLs(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 4)
	f.submit("slow", "u", fetchFrom(t, "slow"))
	f.elect()
	f.connect(b)
	f.submit("quick", "v", fetchFrom(t, "quick"))
	f.submit("slow", "u", fetchFrom(t, "slow"))
	f.pass(dispatcher.FetchPatience)
	f.wantStarted("slow", "quick")
	f.pass(time.Minute)
	f.wantCount("stopped", f.obey(b), 0)
}

func TestOtherURLsBorrowABuilder(t *testing.T) {
	r := newRegion(t, 0, []int{1}, []int{1})
	r.takes = func(name string) time.Duration {
		return map[string]time.Duration{"slow": time.Hour, "quick": tick}[name]
	}
	slow := fetchFrom(t, "slow")
	home := r.cells[route.Even(2).Cell(slow.Task)]
	r.submit(home, "slow", "u", wire.Normal, slow)
	r.pass(time.Second)
	quick := r.submit(home, "quick", "v", wire.Normal, fetchFrom(t, "quick"))
	if r.pass(dispatcher.FetchPatience + time.Second); len(quick.answers) != 1 || quick.answers[0].Entry == nil {
		t.Errorf("the answers are %v, after the runs %q", quick.answers, r.startsOn)
	}
}
