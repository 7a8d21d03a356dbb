package execute

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestOnlyAStepThatGivesWayWaitsForAProcessorAndNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		task          step.Task
		crowded, want time.Duration
	}{
		"urgent":           {step.Task{GivesWay: true}, time.Hour, 0},
		"with nobody near": {step.Task{Nice: 15}, time.Hour, 0},
		"with room":        {step.Task{Nice: 15, GivesWay: true}, 0, 0},
		"until there is":   {step.Task{Nice: 15, GivesWay: true}, 7 * roomPoll, 7 * roomPoll},
		"without any":      {step.Task{Nice: 15, GivesWay: true}, time.Hour, roomPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			newStartQueue(
				func() float64 { return shortRunQueue + (c.crowded - time.Since(began)).Seconds() },
			).await(t.Context(), &c.task)
			if waited := time.Since(began); waited != c.want {
				t.Errorf("%s: it waited %v, want %v", name, waited, c.want)
			}
		})
	}
}
