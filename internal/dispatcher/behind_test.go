package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Each farm has 8 slots, and ends 80 steps a second for 6 s.
func TestAPoolIsBehindOnlyWhenManyUsersWaitForDifferentSteps(t *testing.T) {
	for _, c := range []struct {
		name          string
		users, shared int // how many builds want the same steps
		priority      wire.Priority
		batch, normal bool // which newcomers find it behind
	}{
		{"rebuilds that pile up", 20, 5, wire.Normal, true, true},
		{"the same at batch", 20, 5, wire.Batch, true, false},
		{"a storm of one commit", 20, 20, wire.Normal, false, false},
		{"a few hogs", 4, 1, wire.Normal, false, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFarm(t)
			b := f.addBuilder("b", 8)
			for i := range c.users {
				f.submitAt(c.priority, fmt.Sprint(i), series(fmt.Sprint(i/c.shared, "-"), 1000)...)
			}
			for range 60 {
				for range 8 {
					f.succeed(b)
				}
				f.pass(tick)
			}
			wanted := map[wire.Priority]bool{wire.Batch: c.batch, wire.Normal: c.normal, wire.Urgent: false}
			for priority, want := range wanted {
				behind := f.Lines().Backlog("newcomer", priority).Behind
				if want && (behind < 5*time.Second || behind > 6*time.Second) || !want && behind != 0 {
					t.Errorf("at %s it is %v behind", priority.Word(), behind)
				}
			}
			for i := range c.users {
				f.DropBuild(fmt.Sprint(i))
			}
			if behind := f.Lines().Backlog("newcomer", wire.Batch).Behind; behind != 0 {
				t.Errorf("without builds it is %v behind", behind)
			}
		})
	}
}
