package scheduler

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestALateFollowerGetsThePastInPartsEachWithItsFailures(t *testing.T) {
	events := make([]timeline.Event, 2*linesPerBatch+1)
	for i := range events {
		events[i] = timeline.Event{Label: new(step.Label), Answer: &step.Answer{Entry: new(step.Entry)}}
	}
	events[linesPerBatch].Answer = &step.Answer{Failure: step.Fail(step.StepFailed, "exit 1")}
	var lines, failures []int
	err := sendEvents(events, false, false, func(batch *wire.FollowedEvents) error {
		update := new(wire.BuildUpdate)
		err := proto.Unmarshal(batch.GetUpdate(), update)
		lines, failures = append(lines, len(update.GetEvents())), append(failures, len(batch.GetFailures()))
		return err
	})
	if err != nil || len(lines) != 3 || lines[2] != 1 || failures[0] != 0 || failures[1] != 1 {
		t.Errorf("the batches have %v events and %v failures: %v", lines, failures, err)
	}
}
