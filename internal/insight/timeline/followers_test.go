package timeline_test

import (
	"fmt"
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
	start := []*step.Start{{ID: wants[7].ID, Builder: "builder"}}
	recording.Started(start)
	hearsOnce := func(f *timeline.Follower, state string) {
		t.Helper()
		events, _ := f.Next()
		later, _ := f.Next()
		events = append(events, later...)
		if len(events) != 1 || events[0].Wire().GetState() != state || string(events[0].Wire().GetName()) != "7" {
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

	recording.Started(start)
	for _, f := range followers {
		hearsOnce(f, wire.SpanRunning)
	}
	recording.Answered([]*step.Answer{{ID: wants[7].ID, Entry: new(step.Entry)}}, time.Time{})
	recording.Started(start) // too late
	for _, f := range followers {
		hearsOnce(f, wire.SpanRan)
	}
	late, _ := recording.Follow().Next()
	if len(late) != 3 || late[0].Start == nil || late[1].Start == nil || late[2].Answer == nil {
		t.Errorf("a late follower got %v, want what the others did: two starts, and then one end", late)
	}
}

func TestASuccessEndsTheStepsThatRanUnseen(t *testing.T) {
	recording, wants := recordingOf(1)
	ran := []step.Ran{
		{Name: "last", Entry: &step.Entry{Index: 9}}, {Entry: &step.Entry{Index: 5}},
		{Name: "first", Entry: &step.Entry{Index: 7}},
	}
	recording.Answered([]*step.Answer{{ID: wants[0].ID, Entry: ran[1].Entry}}, time.Time{})
	follower := recording.Follow()
	if events, complete := follower.Next(); len(events) != 1 || complete {
		t.Fatalf("before the end: %v, %v", events, complete)
	}
	recording.Succeeded(append(ran, ran[0]))
	events, complete := follower.Next()
	if len(events) != 2 || !complete || events[0].Label.Name != "first" || events[1].Wire().GetState() != wire.SpanRan {
		t.Errorf("after the end: %v, %v", events, complete)
	}
}

func TestAStepThatRanElsewhereEndsAtOnceAndOnlyOnce(t *testing.T) {
	recording, wants := recordingOf(1)
	awaited, early, late := &step.Entry{Index: 5}, &step.Entry{Index: 7}, &step.Entry{Index: 9}
	ran := []step.Ran{{Entry: awaited}, {Name: "early", Entry: early}, {Name: "late", Entry: late}}
	follower := recording.Follow()
	for range 2 { // as after the build is evaluated again
		recording.RanElsewhere(ran[1:2])
	}
	if events, complete := follower.Next(); len(events) != 1 || complete || events[0].Label.Name != "early" {
		t.Fatalf("before the end: %v, %v", events, complete)
	}
	recording.Answered([]*step.Answer{{ID: wants[0].ID, Entry: awaited}}, time.Time{})
	recording.RanElsewhere(ran[:2])
	recording.Succeeded(ran)
	events, complete := follower.Next()
	if len(events) != 2 || !complete || events[0].Answer.Entry != awaited || events[1].Label.Name != "late" {
		t.Errorf("after the end: %v, %v", events, complete)
	}
}
