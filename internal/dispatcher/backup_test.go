package dispatcher_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// edited returns the same steps in another commit.
func edited(commit string, all []step.Want) []step.Want {
	for _, want := range all {
		want.ID = content.Sum([]byte(commit + want.Name))
	}
	return all
}

// begin has each builder say that its steps' processes have started.
func (f *farm) begin() {
	f.pass(tick)
	for _, b := range f.builders {
		message := &wire.BuilderMessage{State: b.state}
		for _, lease := range b.running {
			message.Begun = append(message.Begun, lease.GetName())
		}
		f.Receive(b.connection, message)
	}
}

// finish ends all the steps of some builders, after so long a run.
func (f *farm) finish(took time.Duration, builders ...*builder) {
	for _, b := range builders {
		for len(b.running) > 0 {
			report := success(f.take(b), "x")
			report.GetSuccess().Timing = &wire.Timing{Run: took.Microseconds()}
			f.send(b, report)
		}
	}
	f.commit()
}

// practised returns four builders, on which twelve steps have each taken a second three times, and run once more.
func practised(t *testing.T) *farm {
	f := newFarm(t)
	for i := range 4 {
		f.addBuilder(fmt.Sprint(i), 8)
	}
	for _, commit := range []string{"a", "b", "c", "build"} {
		f.finish(time.Second, f.builders...)
		f.pass(time.Minute)
		f.started = nil
		f.submit(commit, "u", edited(commit, series("s", 12))...)
		f.begin()
	}
	return f
}

func (f *farm) problemOf(b *builder) string {
	all := f.Fleet.Builders()
	return all[slices.IndexFunc(all, func(n *wire.NodeStatus) bool { return n.GetName() == b.name })].GetProblem()
}

func TestAStragglersStepsGetOneBackupEach(t *testing.T) {
	f := practised(t)
	slow, sound := f.builders[0], f.builders[1:]
	f.finish(time.Second, sound...)
	f.pass(2 * time.Second)
	f.wantCount("runs within twice the usual time", len(f.started), 12)
	f.pass(20 * time.Second)
	f.wantCount("runs", len(f.started), 15)
	f.wantCount("backups in the metrics", int(f.Queues().GetBackups()), 3)
	f.finish(time.Second, sound...)
	f.wantCount("entries", len(f.answers["build"]), 12)
	f.wantCount("twins that are stopped", f.obey(slow), 3)
}

func TestMessagesThatAreLongOnTheirWayMakeNoStepOverdue(t *testing.T) {
	f := practised(t)
	far, near := f.builders[0], f.builders[1:]
	f.finish(time.Second, near...)
	far.state.Uptime = time.Hour.Microseconds()
	for range 200 { // all that arrives in 20 s was sent within one
		far.state.Uptime += (tick / 20).Microseconds()
		f.pass(tick)
	}
	f.wantCount("runs", len(f.started), 12)
	if problem := f.problemOf(far); problem != "" {
		t.Fatal(problem)
	}
	for range 200 {
		far.state.Uptime += tick.Microseconds()
		f.pass(tick)
	}
	f.wantCount("runs, once its own clock shows them to be overdue", len(f.started), 15)
}

func TestAStragglerRestsUntilItIsPunctual(t *testing.T) {
	f := practised(t)
	slow, sound := f.builders[0], f.builders[1:]
	f.finish(time.Second, sound...)
	f.finish(10*time.Second, slow)
	if f.pass(tick); f.problemOf(slow) == "" {
		t.Fatal("status says nothing")
	}
	for i, want := range []int{0, 1, 3} {
		f.submit(fmt.Sprint(i), "u", edited(fmt.Sprint(i), series("s", 12))...)
		f.wantCount("its steps", len(slow.running), want)
		f.finish(time.Second, f.builders...)
		f.pass(time.Minute)
	}
	if problem := f.problemOf(slow); problem != "" {
		t.Fatal(problem)
	}
}

func TestNoBackupWhileAllBuildersAreSlow(t *testing.T) {
	f := practised(t)
	f.pass(2 * time.Minute)
	f.wantCount("runs", len(f.started), 12)
	if problem := f.problemOf(f.builders[0]); problem != "" {
		t.Fatal(problem)
	}
}

func TestAStallRestsNoBuilderThatIsBusyOrInASaturatedPool(t *testing.T) {
	for _, saturated := range []bool{false, true} {
		f := practised(t)
		for i := 0; i < 10 && !saturated; i++ {
			f.finish(time.Second, f.builders...)
			f.submit(fmt.Sprint(i), "u", edited(fmt.Sprint(i), series("s", 12))...)
		}
		for i := 0; i < len(f.builders) && saturated; i++ {
			f.builders[i].state.Busy = 1
		}
		f.begin()
		f.finish(time.Second, f.builders[1:]...)
		f.finish(4*time.Second, f.builders[0])
		if f.pass(tick); f.problemOf(f.builders[0]) != "" {
			t.Errorf("it was rested (saturated: %t)", saturated)
		}
	}
}

func TestNoBackupForAStepThatIsSlowByNature(t *testing.T) {
	f := practised(t)
	f.take(f.builders[0])
	f.finish(time.Second, f.builders...)
	f.submit("unlike", "u", wants("new")...)
	f.begin()
	f.pass(2 * time.Minute)
	f.wantCount("runs", len(f.started), 13)
}

func TestATwinsFailureCountsOnlyOnceTheOtherHasEnded(t *testing.T) {
	for want, endTwin := range map[step.FailureName]func(*farm, *builder){
		"entry": (*farm).succeed, step.StepFailed: (*farm).kill,
	} {
		f := practised(t)
		f.finish(time.Second, f.builders...)
		f.submit("one", "u", edited("one", series("s", 1))...)
		f.begin()
		f.pass(6 * time.Second)
		twins := slices.DeleteFunc(slices.Clone(f.builders), func(b *builder) bool { return len(b.running) == 0 })
		f.wantCount("twins", len(twins), 2)
		f.send(twins[0], failure(f.take(twins[0])))
		f.wantAnswers("one")
		endTwin(f, twins[1])
		f.wantAnswers("one", want)
	}
}

func TestALongStepGoesToABuilderThatHasLasted(t *testing.T) {
	f := newFarm(t)
	young := f.addBuilder("young", 8)
	f.submit("first", "u", wants("link")...)
	f.finish(time.Hour, young)
	old := f.addBuilder("old", 1)
	old.state.Uptime = time.Hour.Microseconds()
	f.pass(tick)
	f.submit("second", "u", edited("second", wants("link"))...)
	f.succeed(old)
}

// ofOneCommand makes steps differ only in their names and inputs, as tests that are each called test.sh do.
func ofOneCommand(all []step.Want) []step.Want {
	for _, want := range all {
		want.Command = wide("test.sh", 1).Command
	}
	return all
}

func TestNoBackupOnASoundBuilderForOutlastingOtherStepsOfItsCommand(t *testing.T) {
	f := practised(t)
	f.submit("short", "u", ofOneCommand(series("short", 12))...)
	f.finish(time.Second, f.builders...)
	f.pass(time.Minute)
	f.started = nil
	f.submit("long", "u", ofOneCommand(series("long", 1))...)
	f.begin()
	f.pass(2 * time.Minute)
	f.wantCount("runs", len(f.started), 1)
}

func TestAStragglerDoesNotMakeItsOwnTimesTheUsualOnes(t *testing.T) {
	f := practised(t)
	for _, b := range f.builders {
		b.state.Busy = 1
	}
	for i := range 20 {
		f.begin()
		f.finish(time.Second, f.builders[1:]...)
		f.finish(time.Duration(1+9*min(i/5, 1))*time.Second, f.builders[0])
		f.submit(fmt.Sprint(i), "u", edited(fmt.Sprint(i), series("s", 12))...)
	}
	if f.problemOf(f.builders[0]) == "" {
		t.Error("it was not rested")
	}
}

func TestPacedStepsHoldUpNoBackup(t *testing.T) {
	f := practised(t)
	for i := range 300 {
		f.addBuilder(fmt.Sprint("spare", i), 8).state.Busy = 0.5
	}
	edit := func() []step.Want { return rebuild(time.Second)[99:1000] }
	f.finish(time.Second, f.builders[1:]...)
	f.submit("long", "v", edited("base", edit()[:1])...)
	f.finish(40*time.Second, f.builders[1:]...)
	f.submit("short", "v", edited("base", edit()[1:])...)
	f.finish(time.Second, f.builders[1:]...)
	f.submit("paced", "v", edit()...)
	f.pass(6 * time.Second)
	if snapshot := f.Queues(); snapshot.GetWaiting() == 0 || snapshot.GetBackups() != 3 {
		t.Errorf("%d backups, while %d steps are paced", snapshot.GetBackups(), snapshot.GetWaiting())
	}
}

func TestAStragglerIsTriedEverMoreRarely(t *testing.T) {
	f := practised(t)
	slow, trials := f.builders[0], -3
	for i := range 360 {
		trials += len(slow.running)
		f.finish(time.Second, f.builders[1:]...)
		f.finish(10*time.Second, slow)
		f.pass(10 * time.Second)
		f.submit(fmt.Sprint(i), "u", edited(fmt.Sprint(i), series("s", 12))...)
	}
	f.wantCount("its steps in an hour", trials, 9)
}

func TestAStragglerIsTriedWithStepsThatHaveSlack(t *testing.T) {
	f := practised(t)
	slow, tried := f.builders[0], 0
	f.submit("known", "v", edited("known", series("nightly", 17))...)
	f.finish(time.Second, f.builders[1:]...)
	f.finish(10*time.Second, slow)
	for i := range 30 {
		f.pass(5 * time.Second)
		f.submit(fmt.Sprint(i), "u", edited(fmt.Sprint(i), series("s", 4))...)
		f.submitAt(wire.Batch, fmt.Sprint("batch", i), edited(fmt.Sprint(i), series("nightly", 17))...)
		f.wantCount("steps that matter on it", slow.count("s"), 0)
		tried += len(slow.running)
		f.finish(time.Second, f.builders[1:]...)
		f.finish(10*time.Second, slow)
	}
	if tried == 0 {
		t.Error("it was never tried")
	}
}

func TestABatchStepGivesWayToABackup(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders[1:]...)
	f.submitAt(wire.Batch, "nightly", series("nightly", 100)...)
	f.pass(6 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 3)
	f.wantCount("steps stopped on the straggler", len(f.builders[0].aborted), 0)
	if f.pass(time.Minute); f.problemOf(f.builders[0]) == "" {
		t.Error("the batch steps' wait has ended its rest")
	}
}

func TestACriticalStepGoesToABuilderThatHasShownItsSpeed(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders...)
	f.pass(time.Minute)
	steps := edited("next", series("s", 12))
	f.submit("next", "u", steps[0])
	proven := f.builders[slices.IndexFunc(f.builders, func(b *builder) bool { return len(b.running) > 0 })]
	f.finish(time.Second, proven)
	f.Want("next", steps[1:5])
	f.flush()
	f.wantCount("steps on it", len(proven.running), 4)
	f.Want("next", steps[5:])
	f.flush()
	f.wantCount("once half of its slots are taken", len(proven.running), 4)
}

func (f *farm) setBusy(part float32) {
	for _, b := range f.builders {
		b.state.Busy = part
	}
}

func TestAMomentOfFullProcessorsHidesNoStraggler(t *testing.T) {
	f := practised(t)
	f.setBusy(1)
	f.pass(tick)
	f.setBusy(0)
	f.finish(time.Second, f.builders[1:]...)
	f.pass(5 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 3)
}

func TestOnFullProcessorsABackupWaitsForTwiceWhatTheOthersTake(t *testing.T) {
	for others, want := range map[time.Duration]int{time.Second: 6, 5 * time.Second: 0} {
		f := practised(t)
		f.setBusy(1)
		f.submit("more", "u", edited("more", series("s", 12))...)
		f.begin()
		f.pass(others)
		f.finish(others, f.builders[1:]...)
		f.pass(10*time.Second - others)
		f.wantCount("early backups", int(f.Queues().GetBackups()), want)
		f.pass(20 * time.Second)
		f.wantCount("backups", int(f.Queues().GetBackups()), 6)
	}
}

// A cold build fills the processors, so its times are too long, and a straggler's shortest steps keep to them.
func TestAStragglerRestsAlthoughItsLikesRanOnFullProcessors(t *testing.T) {
	f := newFarm(t)
	for i := range 4 {
		f.addBuilder(fmt.Sprint(i), 16)
	}
	deciles := []int{65, 120, 175, 230, 300, 385, 500, 665, 960, 1760}
	f.setBusy(1)
	for _, commit := range []string{"cold", "next"} {
		f.submit(commit, "u", edited(commit, series("s", 64))...)
		f.begin()
		for i, b := range f.builders {
			for len(b.running) > 0 {
				report := success(f.take(b), "x")
				number, _ := strconv.Atoi(string(report.GetLease().GetStepName()[1:]))
				took := time.Duration(deciles[number*len(deciles)/64]) * time.Millisecond
				if commit == "cold" {
					took += time.Second
				} else if i == 0 {
					took *= 10
				}
				report.GetSuccess().Timing = &wire.Timing{Run: took.Microseconds()}
				f.send(b, report)
			}
		}
		f.commit()
		f.pass(time.Second)
	}
	if f.problemOf(f.builders[0]) == "" {
		t.Error("it was not rested")
	}
}

// A storm's generators crowd some builders, while the others end their few on time.
func TestNoBackupForAStepThatIsAsSlowOnAnotherBuilder(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders...)
	f.pass(time.Minute)
	for i := range 24 {
		f.submit(fmt.Sprint(i), "u", edited(fmt.Sprint(i), series("s", 1))...)
	}
	f.begin()
	f.finish(time.Second, f.builders[2:]...)
	f.pass(20 * time.Second)
	f.finish(20*time.Second, f.builders[1])
	f.pass(2 * time.Minute)
	f.wantCount("backups", int(f.Queues().GetBackups()), 0)
	if problem := f.problemOf(f.builders[0]); problem != "" {
		t.Error(problem)
	}
}

func TestAStarvedBuilderOfAnOverloadedPoolKeepsItsStepsLonger(t *testing.T) {
	f := practised(t)
	f.setBusy(1)
	f.finish(time.Second, f.builders[1:]...)
	f.builders[0].silent = true
	for range 20 {
		f.Fleet.Probed(f.builders[0].connection, true)
		f.pass(time.Second)
	}
	f.wantCount("runs", len(f.started), 12)
}

func TestALoneStepOnABuilderThatHasJustBecomeSlowGetsABackup(t *testing.T) {
	f := newFarm(t)
	for i := range 8 {
		f.addBuilder(fmt.Sprint(i), 8)
	}
	f.submit("first", "u", wants("configure")...)
	f.finish(2*time.Second, f.builders...)
	f.pass(time.Minute)
	f.submit("second", "u", edited("second", wants("configure"))...)
	f.begin()
	f.pass(18 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 1)
}

func TestABuildsFirstStepAvoidsABuilderThatHasShownNothing(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders...)
	f.pass(time.Minute)
	f.submit("first", "u", edited("first", series("s", 1))...)
	last := f.builders[slices.IndexFunc(f.builders, func(b *builder) bool { return len(b.running) > 0 })]
	f.finish(time.Second, last)
	f.kill(last)
	f.connect(last)
	f.submit("next", "u", edited("next", series("s", 1))...)
	f.wantCount("steps on it", len(last.running), 0)
}

func TestAStepTakesNoUsualTimeFromANamesakeInAnotherRecipe(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	for commit, c := range []struct {
		route string
		known bool
	}{{"a", false}, {"b", false}, {"a", true}} {
		want := wide("test", 1)
		want.ID, want.Route = step.ID{byte(commit + 1)}, c.route
		f.submit(fmt.Sprint(commit), "u", want)
		report := success(f.take(b), "x")
		if known := report.GetLease().GetUsual() > 0; known != c.known {
			t.Errorf("in commit %d, %s's test has a usual time: %v", commit, c.route, known)
		}
		report.GetSuccess().Timing = &wire.Timing{Run: time.Minute.Microseconds()}
		f.send(b, report)
		f.commit()
	}
}
