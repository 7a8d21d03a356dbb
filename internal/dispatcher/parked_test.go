package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestParkedStepIsShownOnceAnEarlierOneHasFailed(t *testing.T) {
	f := newFarm(t)
	f.submit("first", "u", wants("early")...)
	f.pass(30 * time.Second)
	f.submit("both", "u", wants("early", "late")...)
	f.pass(35 * time.Second)
	f.wantAnswers("first", step.NoBuilder)
	if waits := f.Obstacles("both"); len(waits) != 1 || waits[0].GetReason() != wire.WaitNoBuilder {
		t.Errorf("the waits are %v", waits)
	}
}
