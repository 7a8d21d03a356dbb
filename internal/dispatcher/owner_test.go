package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// inheritUnstated replaces the leader by one that has a single build, which has no room to ask for anything.
func (f *farm) inheritUnstated(b *builder, build string, priority wire.Priority) {
	f.elect()
	f.AddBuild(build, "u", priority, true)
	f.SetWantsHeldBack(true)
	f.connect(b)
	f.pass(11 * time.Second)
}

func TestAnEndedBuildsAdoptedStepsStopBesideABuildThatLacksRoom(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("cancelled", "u", wants("shared")...)
	f.submit("large", "u", wants("shared")...)
	f.DropBuild("cancelled")
	f.submit("ends with the leader", "u", wants("own")...)
	f.inheritUnstated(b, "large", wire.Normal)
	f.wantCount("stopped steps", f.obey(b), 1)
	f.wantCount("shared steps that go on", b.count("shared"), 1)
}

func TestAdoptedBatchStepsGiveWayThoughNobodyHasAskedForThem(t *testing.T) {
	for priority, stops := range map[wire.Priority]int{wire.Batch: 1, wire.Normal: 0} {
		f := newFarm(t)
		b := f.addBuilder("b", 4)
		f.submitAt(wire.Batch, "first", series("s", 4)...)
		f.submitAt(priority, "large", series("s", 4)...)
		if priority == wire.Batch {
			f.DropBuild("first")
			f.flush()
		}
		f.inheritUnstated(b, "large", priority)
		f.submitAt(wire.Urgent, "urgent", wants("fix")...)
		f.wantCount("stopped steps", f.obey(b), stops)
	}
}
