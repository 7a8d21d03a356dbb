package timeline_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestFollowersDoNotEachHoldTheWaitingSteps(t *testing.T) {
	const steps, crowd = 20_000, 50
	recording, wants := timeline.NewRecording(time.Time{}), make([]step.Want, steps)
	for i := range wants {
		wants[i].Task = &step.Task{ID: content.Sum(fmt.Append(nil, i)), Name: fmt.Sprint(i)}
	}
	recording.Wanted(wants, time.Time{}, false)
	running := maps.All(map[step.ID]string{wants[7].ID: "builder"})
	hearsOnce := func(f *timeline.Follower, state string) {
		t.Helper()
		events, _ := f.Next(running, steps)
		later, _ := f.Next(running, steps)
		events = append(events, later...)
		if len(events) != 1 || events[0].GetState() != state || string(events[0].GetName()) != "7" {
			t.Fatalf("got %v, want one event of the state %s", events, state)
		}
	}
	hearsOnce(recording.Follow(), wire.SpanRunning)

	before, followers := testkit.LiveBytes(), make([]*timeline.Follower, crowd)
	for i := range followers {
		followers[i] = recording.Follow()
		hearsOnce(followers[i], wire.SpanRunning)
	}
	if each := (testkit.LiveBytes() - before) / crowd; each > steps {
		t.Errorf("each further follower of %d steps holds %d bytes", steps, each)
	}

	recording.Wanted(wants[7:8], time.Time{}, false)
	for _, f := range followers {
		hearsOnce(f, wire.SpanRunning)
	}
	recording.Answered([]*step.Answer{{ID: wants[7].ID, Entry: new(step.Entry)}}, time.Time{})
	for _, f := range slices.Insert(followers, len(followers), recording.Follow()) {
		hearsOnce(f, wire.SpanRan)
	}
}
