package dispatcher_test

import (
	"fmt"
	"testing"
	"time"
)

// startRebuild has a rebuild of steps that never end, on a builder with 4 processors. It returns how many start in 2 s.
func startRebuild(t *testing.T, slots int32, busy float32, beside bool) (f *farm, started int) {
	f = newFarm(t)
	b := f.addBuilder("b", slots)
	b.state.Cores, b.state.Busy = 4, busy
	if f.pass(time.Second); beside {
		f.submit("small", "bob", wants("edit")...)
	}
	f.submit("rebuild", "ada", series("s", 2000)...)
	f.pass(2 * time.Second)
	return f, len(b.running)
}

func TestARebuildStartsSlowlyWhileASmallBuildSharesFullProcessors(t *testing.T) {
	f, started := startRebuild(t, 512, 1, true)
	if started < 40 || started > 48 { // 8 in each 0.4 s
		t.Fatalf("%d steps have started", started)
	}
	for i := range 20 {
		f.submit(fmt.Sprint(i), "bob", wants(fmt.Sprint("edit ", i))...)
	}
	if len(f.started) != started+20 {
		t.Fatalf("%d of 20 small builds have started", len(f.started)-started)
	}
	if f.pass(6 * time.Second); len(f.started) != 512 {
		t.Errorf("once no small build has started a step for a while, %d have started", len(f.started))
	}
}

func TestARebuildSoonGetsAllSlotsOtherwise(t *testing.T) {
	for _, c := range []struct {
		name   string
		slots  int32
		busy   float32
		beside bool
	}{
		{"alone", 512, 1, false},
		{"while the processors have room", 512, 0.1, true},
		{"with few slots for each processor", 8, 1, true},
	} {
		if _, started := startRebuild(t, c.slots, c.busy, c.beside); started != int(c.slots) {
			t.Errorf("%s, %d steps have started", c.name, started)
		}
	}
}
