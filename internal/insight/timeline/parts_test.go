package timeline_test

import (
	"fmt"
	"maps"
	"runtime"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func recordingOf(steps int) (*timeline.Recording, []step.Want) {
	recording, wants := timeline.NewRecording(time.Time{}), make([]step.Want, steps)
	for i := range wants {
		wants[i].Task = &step.Task{ID: content.Sum(fmt.Append(nil, i))}
	}
	recording.Wanted(wants, time.Time{}, false)
	return recording, wants
}

func TestTheFollowersIndexTakesAboutWhatAWantIsCharged(t *testing.T) {
	const steps, bytesEach = 40_000, 32
	recording, wants := recordingOf(steps)
	before := testkit.LiveBytes()
	recording.Follow().Next(maps.All(map[step.ID]string{}), 1)
	if each := (testkit.LiveBytes() - before) / steps; each > bytesEach {
		t.Errorf("it takes %d bytes for each step", each)
	}
	runtime.KeepAlive([]any{recording, wants})
}

func TestALateFollowerGetsThePastInParts(t *testing.T) {
	const ended, most = 25, 10
	recording, wants := recordingOf(ended + 1)
	for _, want := range wants[:ended] {
		recording.Answered([]*step.Answer{{ID: want.ID, Entry: new(step.Entry)}}, time.Time{})
	}
	var all, part []*wire.StepEvent
	for follower, more := recording.Follow(), true; more; all = append(all, part...) {
		if part, more = follower.Next(maps.All(map[step.ID]string{wants[ended].ID: "builder"}), most); len(part) > most {
			t.Fatalf("it gave %d events at once", len(part))
		}
	}
	if len(all) != len(wants) || all[ended].GetState() != wire.SpanRunning {
		t.Fatalf("got %v", all)
	}
}
