package dispatcher_test

import (
	"fmt"
	"testing"
	"time"
)

// Only runs whose likes took 0.1 s have a vote, so a few on one builder used to outweigh hundreds on all.
func TestStepsThatAnEditSlowsOnAllBuildersGetNoBackup(t *testing.T) {
	f := newFarm(t)
	for i := range 3 {
		f.addBuilder(fmt.Sprint(i), 20)
	}
	f.submit("base", "u", edited("base", ofOneCommand(series("s", 30)))...)
	f.finish(150*time.Millisecond, f.builders[0])
	f.finish(10*time.Millisecond, f.builders[1:]...)
	f.pass(time.Minute)
	f.submit("edit", "u", edited("edit", ofOneCommand(series("s", 30)))...)
	f.begin()
	f.pass(time.Minute)
	f.finish(time.Minute, f.builders[1:]...)
	f.pass(10 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 0)
	for _, b := range f.builders {
		if problem := f.problemOf(b); problem != "" {
			t.Error(problem)
		}
	}
}

func TestTwoStragglersDoNotExcuseEachOthersCommand(t *testing.T) {
	f := newFarm(t)
	for i := range 6 {
		f.addBuilder(fmt.Sprint(i), 8)
	}
	for _, commit := range []string{"base", "edit"} {
		f.finish(time.Second, f.builders...)
		f.pass(time.Minute)
		f.submit(commit, "u", edited(commit, ofOneCommand(series("s", 18)))...)
		f.begin()
	}
	f.finish(time.Second, f.builders[2:]...)
	f.pass(9 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 6)
}

func TestAStallOfHalfAMinuteRunsNoStepTwice(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders[1:]...)
	for range 10 {
		f.starve(f.builders[0], 3*time.Second, true)
		f.pass(tick)
	}
	f.wantCount("runs", len(f.started), 12)
}

func TestNoBackupForOutlastingAnotherCommandOfTheSameName(t *testing.T) {
	f := practised(t)
	others := edited("other", series("s", 12))
	for _, want := range others {
		want.Command = wide("slow "+want.Name, 1).Command
	}
	f.submit("other", "u", others...)
	f.begin()
	f.finish(time.Second, f.builders[1:]...)
	f.pass(20 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 3)
}

func TestNoBackupForOneBuildersStallInAFullPool(t *testing.T) {
	f := practised(t)
	f.setBusy(1)
	f.submit("more", "u", edited("more", series("s", 12))...)
	f.begin()
	f.finish(time.Second, f.builders[1:]...)
	f.pass(8 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 0)
}
