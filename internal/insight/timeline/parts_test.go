package timeline_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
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
	recording.Follow().Next()
	if each := (testkit.LiveBytes() - before) / steps; each > bytesEach {
		t.Errorf("it takes %d bytes for each step", each)
	}
	runtime.KeepAlive([]any{recording, wants})
}
