package builder

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestStolenTimeCountsForAWhileAndNotSinceBoot(t *testing.T) {
	var m processorMeter
	now, machine := time.Unix(1, 0), procfs.CPUStat{User: 100, Steal: 900}
	pass := func(seconds int, steal float64) float32 {
		for range seconds {
			now, machine.User, machine.Steal = now.Add(time.Second), machine.User+1-steal, machine.Steal+steal
			m.noteSteal(machine, now)
		}
		return m.stolen()
	}
	if stolen := pass(10, 0); stolen != 0 {
		t.Errorf("%v on a calm host", stolen)
	}
	if stolen := pass(60, 0.3); stolen < 0.28 || stolen > 0.3 {
		t.Errorf("%v while the host takes 0.3", stolen)
	}
	if stolen := pass(60, 0); stolen > 0.01 {
		t.Errorf("%v a minute later", stolen)
	}
}
