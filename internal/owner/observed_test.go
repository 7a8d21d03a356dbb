package owner

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestABuildHoldsFewObservationsOfItsFailures(t *testing.T) {
	var given []*step.Answer
	b := &Build{Recording: timeline.NewRecording(time.Time{})}
	b.deliver = func(answers []*step.Answer) { given = append(given, answers...) }
	shared := &step.Answer{Failure: &step.Failure{Name: step.StepFailed, Observed: make([]byte, step.MaxObservedBytes)}}
	for range 1000 {
		b.answer([]*step.Answer{shared}, time.Time{})
	}
	held := 0
	for _, answer := range given {
		held += len(answer.Failure.Observed)
	}
	if len(given) != 1000 || held != 16<<20 || shared.Failure.Observed == nil {
		t.Errorf("%d failures hold %d MiB", len(given), held>>20)
	}
}
