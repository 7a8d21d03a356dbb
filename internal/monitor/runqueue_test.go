package monitor

import "testing"

func TestTheRunQueueIsReadFromLoadavg(t *testing.T) {
	for loadavg, want := range map[string]float64{"90.00 80.00 70.00 5/900 77\n": 0.5, "0.10 0.20 0.30 41/900 77\n": 5, "": 0} {
		if got := runQueue(loadavg, 8); got != want {
			t.Errorf("%q on 8 processors gives %v, want %v", loadavg, got, want)
		}
	}
}
