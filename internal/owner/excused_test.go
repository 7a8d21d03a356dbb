package owner_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The leader records each failure that it passes on as an event, and no later evaluation could excuse that.
func TestAFailureThatABuildMayExcuseIsNoEvent(t *testing.T) {
	for _, c := range []struct{ check, rerun, told bool }{{false, false, true}, {true, true, true}, {false, true, false}} {
		m, spec := newMiddle(), task(1)
		record := &wire.Build{Id: "other", AcceptedIndex: handle + 1, Request: &wire.BuildRequest{Check: c.check}}
		m.HearLeader(&shard.Orders{Applied: handle + 1, Assigned: []*wire.Build{record}})
		spec.Rerun = c.rerun
		recording := m.Build(handle + 1).Recording
		recording.Wanted([]step.Want{{Task: spec}}, time.Now(), false)
		recording.Answered([]*step.Answer{{ID: spec.ID, Failure: step.Fail(step.StepFailed, "exit 1")}}, time.Now())
		if events, _ := recording.Follow().Next(); (len(events) > 0) != c.told {
			t.Errorf("%+v has the events %v", c, events)
		}
	}
}
